// overlap DIR CORE MB: one thread that flushes, against one that syncs while another writes the next flush.
#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>
#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstring>
#include <random>
#include <thread>
#include <vector>
using namespace std;
double now(){timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
char bytes[4096];constexpr long SEG=4<<20;long span_bytes,at;int f;
bool wb(long o){uint64_t r[2]={(uint64_t)o,4096},p[5]={};syscall(451,f,r,p,0);return p[2];}
void pin(int c){cpu_set_t s;CPU_ZERO(&s);CPU_SET(c,&s);sched_setaffinity(0,sizeof s,&s);}
long put(){at+=4096;if(at%SEG==0)at=(at+SEG)%span_bytes;pwrite(f,bytes,4096,at);pwrite(f,bytes,4096,at+SEG);sync_file_range(f,at,SEG+4096,SYNC_FILE_RANGE_WRITE);return at+SEG;}
double q(vector<double>x,double p){sort(x.begin(),x.end());return x[p*(x.size()-1)];}
int main(int,char**v){int core=atoi(v[2]);span_bytes=atol(v[3])<<20;memset(bytes,1,4096);
 f=open(v[1],O_TMPFILE|O_RDWR,0600);for(long o=0;o<span_bytes;o+=4096)pwrite(f,bytes,4096,o);fsync(f);sleep(1);
 atomic<int> go=-1;atomic<long> sent=-1;atomic<bool> stop=false;double began;
 jthread writer([&]{while(!stop){int d=go.load();if(d<0)continue;go=-1;for(double e=now()+d;now()<e;);began=now();sent=put();}});
 pin(core);jthread companion([&]{setpriority(PRIO_PROCESS,gettid(),5);while(!stop)sched_yield();});
 int delays[]={-1,5,25,45};vector<double> took[4],cycle[4],sync[4];
 for(int turn=0;turn<120;turn++){int w=turn%4;if(w)go=0;double last=0;
  for(bool more=true;double e=now()+20e3;){for(;more;){double t0=now();long o;if(!w)o=put();else{while((o=sent.load())<0);sent=-1;t0=began;}
   while(wb(o));more=now()<e;if(w&&more)go=delays[w];double s=now();fdatasync(f);double t=now();sync[w].push_back(t-s);took[w].push_back(t-t0);if(last)cycle[w].push_back(t0-last);last=t0;}break;}}
 stop=true;
 for(int w=0;w<4;w++){ // 47 writers at 25,000/s, with a timer of 50, a transaction of 60 and a wake of 25
  mt19937 r(1);exponential_distribution<> gap(25000/47e6);vector<double> due(47),ready(47),waits;for(int i=0;i<47;i++)ready[i]=110+(due[i]=gap(r));
  double t=0;for(size_t k=0;waits.size()<300000;k++){t+=cycle[w][k%cycle[w].size()];double end=t+took[w][k%took[w].size()]+25;
   for(int i=0;i<47;i++)if(ready[i]<=t){waits.push_back(end-due[i]);due[i]+=gap(r);ready[i]=60+(due[i]>end?due[i]+50:end);}}
  printf("%sMB delay %d: cycle %.0f flush %.0f sync %.0f model %.0f/%.0f\n",v[3],delays[w],q(cycle[w],.5),q(took[w],.5),q(sync[w],.5),q(waits,.5),q(waits,.99));}}
