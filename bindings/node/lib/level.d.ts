import { AbstractDatabaseOptions, AbstractLevel } from 'abstract-level';
import { Options } from './index';

export interface LevelOptions<K, V> extends AbstractDatabaseOptions<K, V> {
  /** The table that holds its entries. The default is "level". */
  table?: string;
  wharf?: Options;
}

/** One table of a Wharf database, as an abstract-level database. Any number of processes may open it at once. */
export class WharfLevel<K = string, V = string> extends AbstractLevel<Buffer | Uint8Array | string, K, V> {
  constructor(location: string, options?: LevelOptions<K, V>);
  readonly location: string;
}
