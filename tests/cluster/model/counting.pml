/* How many reports elect a primary among two to six voters (cluster/protocol/record.cpp), which failover.pml's three nodes cannot show.
 * check.sh runs it. Node 0 is the primary, and orders two commits. Any voter may then report, and one election is decided.
 *
 *   HOSTS       how many may vote
 *   VOTERS      how many of them do
 *   UNNOTICED   1: a standby may be restored with its memory while its links live on, and so stay sure though it has forgotten
 *               2: the same, besides the loss below
 *
 * The primary may leave the last voters uncounted for its whole term, and the voter that decides may know of that or not.
 * One voter forgets what it had synced, once. Any may restart, and is then unsure until it has caught up. */
#define HALF_ELECTS 1        /* sure reports count whenever the other voters are no majority, whatever the number of hosts */
#define ONE_TOO_FEW 2
#define UNSURE_OPENER_ELECTS 3
#define REACH_BY_HALF 4      /* no mistake: half of the voters elect one, without the last primary */
#define UNCOUNTED_CONFIRMS 5
#define UNCOUNTED_ELECTS 6
#define UNSURE_LOG_MAKES_UP 7  /* two sure reports of four elect, if a third voter has reported too */

#define bug(b) (BUG == b)
#define COMMITS 2
#define MAJORITY (VOTERS / 2 + 1)
#define SHARES_TWO (VOTERS > 2 && HOSTS % 2 == 0 && !bug(HALF_ELECTS))
#define NEEDED ((SHARES_TWO -> MAJORITY : VOTERS - MAJORITY + 1) - bug(ONE_TOO_FEW))

byte has[VOTERS], acked[VOTERS];  /* the primary has synced all that it sends, which only adds to what may be confirmed */
bool unsure[VOTERS], reported[VOTERS];
byte confirmed, counted; bool has_forgotten, was_restored;
hidden byte k, count, sure_count, sure_counted, best, best_sure, nothing_lost, not_reached;

#define check(name, fact) name = (fact); assert(name)
#define leads (!reported[0] && !unsure[0])

inline decide() {
  count = 0; sure_count = 0; sure_counted = 0; best = 0; best_sure = 0;
  for (k : 0 .. VOTERS - 1) {
    if :: reported[k] -> count++; best = (has[k] > best -> has[k] : best) :: else fi;
    if :: reported[k] && (!unsure[k] || k == 0 && bug(UNSURE_OPENER_ELECTS)) ->
          sure_count++; sure_counted = sure_counted + (k < counted || bug(UNCOUNTED_ELECTS));
          best_sure = (has[k] > best_sure -> has[k] : best_sure) :: else fi
  };
  if
  :: count == VOTERS -> check(nothing_lost, best >= confirmed)
  :: count < VOTERS && (sure_count >= NEEDED || reported[0] && (!unsure[0] || bug(UNSURE_OPENER_ELECTS))) ->
     check(nothing_lost, best_sure >= confirmed); check(not_reached, !(bug(REACH_BY_HALF) && !reported[0] && 2 * count == VOTERS))
  :: count < VOTERS && counted < VOTERS && sure_counted >= counted - MAJORITY + 2 -> check(nothing_lost, best_sure >= confirmed)
  :: bug(UNSURE_LOG_MAKES_UP) && count >= MAJORITY && sure_count > VOTERS - MAJORITY -> check(nothing_lost, best >= confirmed)
  :: else
  fi
}

proctype node(byte i) {
end: do
  :: d_step { i == 0 && leads && has[0] < COMMITS -> has[0]++; acked[0] = has[0] }
  :: d_step { i != 0 && leads && !reported[i] && has[i] < has[0] -> has[i]++; acked[i] = has[i] }
  :: d_step { i != 0 && leads && !reported[i] && unsure[i] && has[i] == has[0] -> unsure[i] = false }
  :: d_step { !reported[i] -> reported[i] = true }
  /* A restart takes its report back. Its promise stays, but to forget that too only adds to what may be confirmed. */
  :: d_step { !unsure[i] -> unsure[i] = true; reported[i] = false }
  :: d_step { !has_forgotten && has[i] > 0 -> has_forgotten = true; has[i]--; unsure[i] = true; reported[i] = false }
  :: d_step { UNNOTICED == 1 && i != 0 && !has_forgotten && has[i] > 0 && !reported[i] -> has_forgotten = true; has[i]-- }
  :: d_step { UNNOTICED == 2 && i != 0 && !was_restored && has[i] > 0 && !reported[i] -> was_restored = true; has[i]-- }
  od
}

init {
  select (counted : MAJORITY .. VOTERS);
  if :: !SHARES_TWO || VOTERS % 2 -> counted = VOTERS :: else fi;
  atomic { for (k : 0 .. VOTERS - 1) { run node(k) } }
end: do
  :: d_step { leads && confirmed < has[0] -> count = 0; for (k : 0 .. VOTERS - 1) { count = count + (acked[k] > confirmed && (k < counted || bug(UNCOUNTED_CONFIRMS))) };
       confirmed = confirmed + (count >= MAJORITY) }
  :: d_step { decide(); skip }
  od
}
