/* Three hosts whose standbys may lag (cluster/protocol/host_machine.h). Host 0 starts as the primary, with nobody else listed.
 *
 * The operator may force a promotion on any host at any moment, so a primary that is open can be replaced: that is a stated limit if
 * it is cut off, and lease.pml shows that it is shut by then otherwise.
 * What must hold is that none *opens* if it had been replaced before its roll call's last round, that none commits once the
 * news of a later one could have reached it by any chain of greetings, and that a planned promotion loses no commit. A disk may be
 * full, failing or hung, so a step that writes can be put off for ever.
 * --join is empty, so that only the list can name a host, and nobody is called lost.
 *
 * PROMOTIONS, COMMITS and LOSSES (a disk that is emptied, or a folder that is put back) bound the search.
 * With CLOCKS, an epoch may be any unused number above those that its host knows. */
#define LISTED_LATE 1            /* a standby gets its copy first */
#define NO_ROLL_CALL 2           /* as when a primary's notes were lost */
#define EMPTY_ANSWER_COUNTS 3
#define OLD_FOLDER_COUNTS 4      /* there is no mark outside the folder */
#define JOINING_IS_PROMOTED 5
#define ONE_ROUND 6              /* an answer counts however old it is */
#define SHUT_PRIMARY_SERVES 7    /* and so makes an emptied standby sure again */
#define LOWER_EPOCH_COUNTS 8     /* even one that this host is not known to have replaced */
#define SUCCESSOR_NAMED_FIRST 9  /* before the writers stop */
#define OLD_FOLDER_LEADS 10      /* it is promoted, though its list may lack hosts and there is no --join */
#define DEMOTED_SERVES_ANY 11    /* as it sends its last commits, and so makes an emptied standby sure again */
#define PLANNED_ASKS_ONE 12      /* only the primary that named it */
#define SHUT_BY_A_WRITE 13       /* a primary goes on until it has recorded that it is a standby */
#define NEWS_IS_KEPT 14          /* a greeting has only its host's own epoch */

#define N 3
#define NOBODY N
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)

/* What is in a database's pages. Each change is a commit. */
typedef Pages {
  byte epoch;   /* 0 is an empty disk */
  byte number;
  byte listed;
  byte joining;
  byte past;    /* the epochs that it has replaced */
  byte successor = NOBODY;
  byte version;
};
Pages db[N], image;
byte imaged = NOBODY;
bit image_leads;

bit leads[N], open[N];
bit heard[N];      /* of the latest promotion, in its relay's memory */
bit reached[N];    /* by a chain of greetings from a host that has that epoch */
byte mark[N];      /* the version that its files have had, outside the folder */
byte answered[N];  /* in the first round */
byte again[N];     /* in the second */
bit was_latest[N]; /* as the second began */

byte latest = 1;   /* the epoch of the last promotion, in real time */
byte used = 2;     /* the epochs that have begun */
byte end_of[8];    /* each epoch's last commit */
byte promotions, commits, losses;
bit opens_only_if_latest = 1, planned_loses_nothing = 1, told_commits_nothing = 1;
bit forced;        /* an open primary was replaced, so what follows its hosts is within the limit */

#define sure(i) (db[i].epoch != 0 && (db[i].version >= mark[i] || BUG == OLD_FOLDER_COUNTS))
#define replaced(p, e) (HAS(db[p].past, e) || (BUG == LOWER_EPOCH_COUNTS && e < db[p].epoch))
#define behind(s, p) ((db[s].epoch == db[p].epoch && db[s].number <= db[p].number) || replaced(p, db[s].epoch))
#define counts(s, p) ((!leads[s] && sure(s) && behind(s, p)) || (BUG == EMPTY_ANSWER_COUNTS && db[s].epoch == 0))
#define others(p) (db[p].listed & ~BIT(p))
#define serves(p) (leads[p] && (open[p] || (BUG == SHUT_PRIMARY_SERVES && sure(p))))
#define is_news(p) (db[p].epoch < latest)
#define answers_for(s, p) (!HAS(db[p].listed, s) || counts(s, p))
#define third(p, s) (3 - (p) - (s))

inline copy(to, from) {
  to.epoch = from.epoch; to.number = from.number; to.listed = from.listed; to.joining = from.joining;
  to.past = from.past; to.successor = from.successor; to.version = from.version
}
inline commit(p) { db[p].number++; end_of[db[p].epoch] = db[p].number }
inline change(p) { commit(p); db[p].version++; mark[p] = db[p].version }
inline shut(p) { open[p] = 0; answered[p] = 0; again[p] = 0; was_latest[p] = 0 }

inline promote(p, e) {
  promotions++;
  forced = forced || (p != 0 && leads[0] && open[0]) || (p != 1 && leads[1] && open[1]) || (p != 2 && leads[2] && open[2]);
  db[p].past = db[p].past | BIT(db[p].epoch);
  heard[0] = 0; heard[1] = 0; heard[2] = 0; reached[0] = 0; reached[1] = 0; reached[2] = 0;
  db[p].epoch = e; used = used | BIT(e); latest = e;
  db[p].joining = db[p].joining & ~BIT(p);
  db[p].successor = NOBODY;
  db[p].version = 16 * e;
  change(p);
  shut(p); leads[p] = 1; open[p] = 1
}
#define may_begin(p, e) (!HAS(used, e) && e > db[p].epoch && 16 * e > mark[p] && (CLOCKS || e == latest + 1))
inline choose_epoch(p) {
  if
  :: may_begin(p, 2) -> promote(p, 2)
  :: may_begin(p, 3) -> promote(p, 3)
  :: may_begin(p, 4) -> promote(p, 4)
  :: else
  fi
}

inline with_peer(p, s) {
  if
  /* The primary lists a standby, and later finds that the other one knows of it. */
  :: leads[p] && open[p] && !leads[s] && !HAS(db[p].listed, s) && db[p].successor == NOBODY ->
       if :: HAS(db[p].listed, third(p, s)) -> db[p].joining = db[p].joining | BIT(s) :: else fi;
       db[p].listed = db[p].listed | BIT(s); change(p)
  :: leads[p] && open[p] && HAS(db[p].joining, s) && db[third(p, s)].epoch == db[p].epoch &&
     HAS(db[third(p, s)].listed, s) -> db[p].joining = db[p].joining & ~BIT(s); change(p)
  /* A standby catches up, also with a primary that has just stepped down for it. */
  :: (serves(p) || (open[p] && db[p].successor == s && (sure(s) || BUG == DEMOTED_SERVES_ANY))) && !leads[s] && (HAS(db[p].listed, s) || BUG == LISTED_LATE) &&
     (db[s].epoch == 0 || behind(s, p)) ->
       copy(db[s], db[p]); mark[s] = db[s].version; shut(s)
  /* The roll call. */
  :: leads[p] && !open[p] && HAS(others(p), s) && counts(s, p) ->
       if
       :: answered[p] != others(p) -> answered[p] = answered[p] | BIT(s); was_latest[p] = (db[p].epoch == latest);
            if :: BUG == ONE_ROUND -> again[p] = answered[p] :: else fi
       :: else -> again[p] = again[p] | BIT(s)
       fi
  :: leads[p] && db[s].epoch > db[p].epoch -> leads[p] = 0; shut(p)
  /* A greeting, over whichever link is left. With LOSSES too, the search would not fit in memory. */
  :: LOSSES == 0 && is_news(p) && !reached[p] && (db[s].epoch == latest || reached[s]) ->
       reached[p] = 1;
       heard[p] = db[s].epoch == latest || (heard[s] && BUG != NEWS_IS_KEPT);
       if :: heard[p] && BUG != SHUT_BY_A_WRITE -> shut(p) :: else fi
  :: leads[p] && !open[p] && leads[s] && !replaced(p, db[s].epoch) -> leads[p] = 0; shut(p)
  /* demote --to */
  :: leads[p] && open[p] && HAS(db[p].listed & ~db[p].joining, s) && db[p].successor == NOBODY &&
     promotions < PROMOTIONS ->
       leads[p] = (BUG == SUCCESSOR_NAMED_FIRST); db[p].successor = s; change(p)
  fi
}

inline act(p, s, t) {
  if
  :: with_peer(p, s)
  :: with_peer(p, t)
  :: leads[p] && !open[p] && !heard[p] && sure(p) && (again[p] == others(p) || BUG == NO_ROLL_CALL) ->
       opens_only_if_latest = forced || was_latest[p] || db[p].epoch == latest;
       assert(opens_only_if_latest);
       forced = forced || db[p].epoch != latest;
       shut(p); open[p] = 1
  :: leads[p] && open[p] && commits < COMMITS ->
       told_commits_nothing = !reached[p];
       assert(told_commits_nothing);
       commits++; commit(p)
  :: open[p] -> shut(p)
  :: leads[p] && db[p].successor == NOBODY -> leads[p] = 0; shut(p)
  /* promote --accept-loss */
  :: promotions < PROMOTIONS && db[p].epoch != 0 && (db[p].version >= mark[p] || BUG == OLD_FOLDER_LEADS) &&
     (HAS(db[p].listed, p) || BUG == LISTED_LATE) &&
     (!HAS(db[p].joining, p) || BUG == JOINING_IS_PROMOTED) -> choose_epoch(p)
  /* promote */
  :: promotions < PROMOTIONS && db[p].successor == p && sure(p) &&
     ((answers_for(s, p) && answers_for(t, p)) || (BUG == PLANNED_ASKS_ONE && (counts(s, p) || counts(t, p))) ||
      BUG == SUCCESSOR_NAMED_FIRST) ->
       planned_loses_nothing = db[p].number == end_of[db[p].epoch] && (forced || db[p].epoch == latest);
       assert(planned_loses_nothing);
       choose_epoch(p)
  :: losses < LOSSES && imaged == NOBODY && db[p].epoch != 0 -> imaged = p; copy(image, db[p]); image_leads = leads[p]
  :: losses < LOSSES && imaged == p -> losses++; copy(db[p], image); leads[p] = image_leads; shut(p)
  :: losses < LOSSES && db[p].epoch != 0 -> losses++; db[p].epoch = 0; db[p].number = 0; db[p].listed = 0; db[p].joining = 0;
       db[p].past = 0; db[p].successor = NOBODY; db[p].version = 0; mark[p] = 0; leads[p] = 0; shut(p)
  fi
}

active proctype cluster() {
  atomic { db[0].epoch = 1; db[0].listed = 1; db[0].version = 16; mark[0] = 16; leads[0] = 1 }
end:
  do
  :: atomic { act(0, 1, 2) }
  :: atomic { act(1, 2, 0) }
  :: atomic { act(2, 0, 1) }
  od
}
