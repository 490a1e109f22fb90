/// <reference types="node" />

/** A string stands for its UTF-8. Keys are ordered by their bytes. */
export type Bytes = string | Uint8Array;
/** Names a table, in any transaction of any process on the same database. */
export type Table = bigint & { readonly table: unique symbol };
export type Position = bigint;
/** Names one commit for good. */
export interface Point {
  epoch: bigint;
  number: bigint;
}

/** What the engine's calls throw. Only WHARF_OUTCOME_UNKNOWN leaves open whether a commit took effect. */
export interface WharfError extends Error {
  code: `WHARF_${string}`;
}

export interface Options {
  /** Whether to create the database if the path does not exist. The default is true. */
  create?: boolean;
  readOnly?: boolean;
  /** The longest wait for other processes or for room in the log, in milliseconds. The default is 10,000. */
  timeout?: number;
  /** Says whose commits these are, in the feed. */
  label?: string;
  allowNetworkFileSystem?: boolean;
  readAloneIfFull?: boolean;
  useSocket?: boolean;
  localReads?: boolean;
  logBytesMax?: number;
  retainedBytesMax?: number;
  pageBytes?: number;
  segmentBytes?: number;
  checkpointBytes?: number;
  cachePages?: number;
}

import type { Diagnosis, RoleInfo, Stats, TableSize } from './reports';
export type * from './reports';

export const version: string;

/** Opens a database, recovering it if need be. */
export function open(path: string, options?: Options): Promise<Database>;

/** The keys that have the prefix, from `begin` up to, but not including, `end`. */
export interface Range {
  begin?: Bytes;
  end?: Bytes;
  prefix?: Bytes;
}

export interface Order {
  reverse?: boolean;
  limit?: number;
}

export interface Abortable {
  signal?: AbortSignal;
}

export type Write =
  { type: 'put'; table: Table; key: Bytes; value: Bytes } | { type: 'erase'; table: Table; key: Bytes };

export interface Change {
  /** Pass it to the next wait, and no change is missed. */
  position: Position;
  /** False if the log no longer says what happened, so look at the data. */
  certain: boolean;
}

/** A function that returns a promise would go on after its transaction had ended. */
type Done<T> = T extends PromiseLike<unknown> ? never : T;

/** Each promise of a commit is fulfilled once it is durable. Commits are ordered as they were called. */
export interface Database extends AsyncDisposable {
  /** The table of that name, created if there is none and the handle can write. */
  table(name: string): Promise<Table>;
  /** A table of records. With a definition, it is created, or given the columns and indexes that it lacks. */
  records<R extends object = Fields>(name: string, definition?: string): Promise<Records<R>>;

  get(table: Table, key: Bytes): Buffer | undefined;
  /** Runs `work` on a snapshot, which it then closes. */
  read<T>(work: (snapshot: Snapshot) => Done<T>): T;
  /** A snapshot that may span awaits. Close it. */
  snapshot(): Snapshot;

  put(table: Table, key: Bytes, value: Bytes): Promise<void>;
  erase(table: Table, key: Bytes): Promise<void>;
  /** Commits all the writes, or none. */
  batch(writes: Iterable<Write>): Promise<void>;
  /** Runs `body` in a transaction and commits it, again on each conflict. It gives what the last run returned. */
  update<T>(body: (txn: Transaction) => Done<T>): Promise<T>;
  /** A transaction that may span awaits. Commit it or close it, and run it again on WHARF_CONFLICT. */
  begin(): OpenTransaction;

  waitForCommit(after: Position, options?: Abortable): Promise<Change>;
  waitForChange(
    table: Table,
    after: Position,
    options?: (Range | { key: Bytes }) & Abortable,
  ): Promise<Change>;
  /** The feed's commits after that point, for ever. */
  feed(after: Point, options?: Abortable): AsyncGenerator<FeedCommit, never>;

  stats(): Promise<Stats>;
  /** What commits wait for, which keys conflict, what has failed, and whose doing it is. */
  diagnose(): Promise<Diagnosis>;
  /** On a quorum's primary it takes a round trip, and gives `standby` if no majority answers within a second. */
  role(): Promise<RoleInfo>;
  /** Large tables are estimated from a sample, unless `exact` is set. */
  tableSizes(options?: { exact?: boolean }): Promise<TableSize[]>;

  /** Finishes the commits that have been called, ends waits with WHARF_INTERRUPTED, and closes every snapshot. */
  close(): Promise<void>;
}

export interface Reader {
  get(table: Table, key: Bytes): Buffer | undefined;
  scan(table: Table, options?: Range & Order): Generator<[key: Buffer, value: Buffer], void>;
  keys(table: Table, options?: Range & Order): Generator<Buffer, void>;
  findTable(name: string): Table | undefined;
  tableNames(): string[];
  /** It sees exactly the commits at or below this position. */
  position(): Position;
  /** Of the last commit that it sees. */
  point(): Point;
}

/** An unchanging view of the database. It holds up no writer. */
export interface Snapshot extends Reader, Disposable {
  close(): void;
}

/** A snapshot plus its own writes. */
export interface Transaction extends Reader {
  put(table: Table, key: Bytes, value: Bytes): void;
  erase(table: Table, key: Bytes): void;
  /** `{}` is every key. */
  eraseRange(table: Table, range: Range): void;
  /** Adds to a counter of 8 bytes, little-endian. Adds never conflict with each other. */
  add(table: Table, key: Bytes, amount: number | bigint): void;
  createTable(name: string): Table;
  dropTable(table: Table): void;
  savepoint(): bigint;
  rollbackTo(savepoint: bigint): void;
}

export interface OpenTransaction extends Transaction, Disposable {
  /** The transaction ends, whether or not it succeeds. */
  commit(): Promise<void>;
  /** Rolls back, unless it has been committed. */
  close(): void;
}

/** An integer comes out as a number if that is exact, and otherwise as a bigint. A blob comes out as a Buffer. */
export type Value = null | number | bigint | string | Uint8Array;
export type Fields = { [column: string]: Value };
/** An array, if the primary key has several columns. */
export type Key = Value | Value[];

/** The primary key or an index must start with the columns of `where`, and go on with `orderBy`. */
export interface Query<R> extends Order {
  where?: Partial<R>;
  orderBy?: keyof R & string;
  /** `orderBy` is at least this. */
  begin?: Value;
  /** `orderBy` is below this. */
  end?: Value;
  /** `orderBy` is at most this. */
  through?: Value;
}

/** Writes return the record as it is stored. A field that is undefined counts as left out. */
export interface Records<R extends object = Fields> {
  get(reader: Reader, key: Key): R | undefined;
  find(reader: Reader, query?: Query<R>): Generator<R, void>;
  /** The record that a change in the feed stands for, or undefined if its table has been dropped since. With no value, it has only the key's columns. */
  decode(commit: Point, key: Uint8Array, value?: Uint8Array): Partial<R> | undefined;
  insert(txn: Transaction, fields: Partial<R>): R;
  /** Replaces any record with that key, but keeps the columns that this program's definition does not name. */
  put(txn: Transaction, fields: Partial<R>): R;
  update(txn: Transaction, key: Key, changes: Partial<R>): R | undefined;
  /** Returns whether there was such a record. */
  erase(txn: Transaction, key: Key): boolean;
  /** Erases the expired records, and counts them. */
  sweep(): Promise<number>;
  /** Such as "index(joined)" or "unique(email)". */
  dropIndex(txn: Transaction, index: string): void;
  drop(txn: Transaction): void;
}

export interface FeedCommit {
  point: Point;
  time: Date;
  label: string;
  /** From the first each time, until the next commit is asked for. */
  changes(): Generator<RowChange, void>;
}

export interface RowChange {
  kind: 'put' | 'erase' | 'add' | 'eraseRange' | 'createTable' | 'dropTable' | 'setDetail';
  /** Undefined where the detail of all other tables is set. */
  table: string | undefined;
  key: Buffer;
  value: Buffer | undefined;
  end: Buffer | undefined;
  amount: bigint;
  knowsOld: boolean;
  oldValue: Buffer | undefined;
  detail: 'none' | 'keys' | 'values' | 'oldValues' | undefined;
}
