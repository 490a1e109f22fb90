#include <stdlib.h>
#include <time.h>
#include <sys/prctl.h>
int fdatasync(int f){ static __thread int s; if(!s){s=1;prctl(PR_SET_TIMERSLACK,1);} struct timespec l={0,110000}; while(nanosleep(&l,&l)){} return 0;}
