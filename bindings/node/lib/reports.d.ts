// What stats, diagnose, role and tableSizes give. docs/guide/monitoring.md explains each figure.

/** What this host is in its cluster. */
export interface RoleInfo {
  role: 'lone' | 'primary' | 'standby';
  epoch: number;
  byQuorum: boolean;
  /** The rest is what this host's relay last heard. */
  primaryAddress: string;
  lagCommits: number;
  primarySilenceNs?: number;
}

/** The state of the whole database, over all processes. */
export interface Stats {
  ordered: bigint;
  durable: bigint;
  confirmed: bigint;
  horizon: bigint;
  generation: number;
  commits: number;
  conflicts: number;
  commitWaitNs: number;
  flushes: number;
  flushNs: number;
  longestSyncNs: number;
  logResets: number;
  checkpointedPages: number;
  commitTakeovers: number;
  flushTakeovers: number;
  checkpointTakeovers: number;
  backlogBytes: number;
  mainFileBytes: number;
  logFileBytes: number;
  retainedBytes: number;
  keptLogBytes: number;
  lagCommits: number;
  damagedReads: number;
  logRepairs: number;
  logDoubts: number;
  noteFailures: number;
  busyErrors: number;
  unknownOutcomes: number;
  failedSyncs: number;
  failedWrites: number;
  failedReads: number;
  backgroundErrors: number;
}

export interface HandleInfo {
  number: number;
  /** As that process sees itself. */
  processId: number;
  /** This process's id for it, or 0. */
  localProcessId: number;
  program: string;
  host: string;
  label: string;
  open: boolean;
}

export interface Attachment extends HandleInfo {
  roles: string[];
  snapshots: number;
  oldestSnapshot: bigint;
  oldestSnapshotAgeNs: number;
  retainedBytes: number;
  commits: number;
  conflicts: number;
}

export interface CommitWaits {
  count: number;
  totalNs: number;
  /** Each count includes those of the buckets before it. */
  buckets: { upToNs: number; count: number }[];
  phases: { phase: string; timeNs: number }[];
}

export interface TransactionInfo {
  handle: HandleInfo;
  large: boolean;
  exclusive: boolean;
  conflicts: number;
  rows: number;
  bytes: number;
}

export interface ConflictSite {
  table?: string;
  key: Buffer;
  keyIsCut: boolean;
  isRange: boolean;
  conflicts: number;
  recentConflicts: number;
  lastTimeMs: number;
  loser: HandleInfo;
  writer?: HandleInfo;
}

export interface HoldUp {
  holder: HandleInfo;
  phase: string;
  waits: number;
  totalNs: number;
  recentTotalNs: number;
  lastTimeMs: number;
}

/** docs/guide/troubleshooting.md has a section for each cause. */
export interface Trouble {
  cause: string;
  summary: string;
  advice: string;
  handle?: HandleInfo;
  table?: string;
  key?: Buffer;
}

export interface Diagnosis {
  timeMs: number;
  troubles: Trouble[];
  waits: CommitWaits;
  recentWaits: CommitWaits;
  transactions: (TransactionInfo & {
    phase: string;
    ageNs: number;
    timeInPhaseNs: number;
    waitsFor?: HandleInfo;
  })[];
  conflicts: ConflictSite[];
  holdUps: HoldUp[];
  slowTransactions: (TransactionInfo & {
    count: number;
    timeMs: number;
    durationNs: number;
    longestBodyNs: number;
  })[];
  errors: { name: string; count: number; lastTimeMs: number; message: string; handle: HandleInfo }[];
  handles: Attachment[];
  ownHandle: number;
}

export interface TableSize {
  name: string;
  rows: number;
  bytes: number;
  exact: boolean;
  damaged: boolean;
}
