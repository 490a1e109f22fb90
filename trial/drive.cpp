// drive VARIANT,VARIANT... SKIP_S SLICE_MS COMMAND...   A variant is letters, then :p0:p1. Times are in microseconds.
#include "../src/base/trial.h"
#include <sys/wait.h>
#include <algorithm>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <random>
#include <sstream>
#include <string>
#include <vector>
using namespace std; using namespace trial;
struct Slice{int64_t b,e;int v;double cpu,req;};
double cpu(){ifstream f("/proc/stat");string s;double x[8];f>>s;for(auto&y:x)f>>y;return (x[0]+x[1]+x[2]+x[5]+x[6])*1e4;}
double req(){ifstream f("/sys/block/vda/stat");double x[5];for(auto&y:x)f>>y;return x[4];}
double q(vector<double>&x,double p){if(x.empty())return 0;auto n=x.begin()+long(p*(x.size()-1));nth_element(x.begin(),n,x.end());return *n;}
int main(int,char**a){
 vector<string> V;{stringstream s(a[1]);for(string w;getline(s,w,',');)V.push_back(w);}
 double skip=atof(a[2]);int ms=atoi(a[3]);string name="/dev/shm/flush-trial-"+to_string(getpid());
 int f=open(name.c_str(),O_RDWR|O_CREAT,0600);ftruncate(f,sizeof(Board));fallocate(f,0,0,sizeof(Board)-sizeof(Board::commit)*3/4);
 auto*B=(Board*)mmap(0,sizeof(Board),3,MAP_SHARED|0,f,0);
 auto set=[&](int v){uint64_t bits=0,p[2]={};int k=-1;for(char c:V[v])if(c==':')k++;else if(k>=0)p[k]=p[k]*10+c-'0';else if(c>='A')bits|=1ull<<(c-'A');B->p0=p[0];B->p1=p[1];B->bits=bits;};
 set(0);setenv("WHARF_TRIALS",name.c_str(),1);pid_t c=fork();if(c<0)return 1;if(!c){execvp(a[4],a+4);_exit(9);}
 vector<Slice> S;vector<int> order(V.size());iota(order.begin(),order.end(),0);mt19937 r(1);int st=0;bool done=false;
 while(!done){shuffle(order.begin(),order.end(),r);for(int v:order){set(v);usleep(ms*80);Slice s{now(),0,v,-cpu(),-req()};usleep(ms*920);s.e=now();s.cpu+=cpu();s.req+=req();S.push_back(s);if(waitpid(c,&st,WNOHANG)){done=true;break;}}}
 unlink(name.c_str());
 vector<Commit> C;for(uint64_t i=0;i<min<uint64_t>(B->blocks*256,1<<24);i++)if(B->commit[i].ret)C.push_back(B->commit[i]);
 if(C.empty())return puts("no commits"),1;
 vector<Flush> F(B->flush,B->flush+min<uint64_t>(B->flushes,1<<20));sort(F.begin(),F.end(),[](auto&x,auto&y){return x.end<y.end;});
 int64_t t0=INT64_MAX,t1=0;for(auto&x:C)t0=min(t0,x.ret),t1=max(t1,x.ret);
 vector<uint8_t> ev((t1-t0)/20000+2);auto cell=[&](int64_t t){return clamp<int64_t>((t-t0)/20000,0,ev.size()-1);};
 auto mark=[&](int64_t b,int64_t e,int k){for(auto i=cell(b);i<=cell(e);i++)ev[i]|=1<<k;};
 for(uint64_t i=0;i<min<uint64_t>(B->events,1<<20);i++)mark(B->event[i].begin,B->event[i].end+200000,B->event[i].kind);
 for(auto&x:F)if(!x.resident)mark(x.t[0],x.t[7],3);
 if(char*d=getenv("DUMP")){ // the first milliseconds, and then any with a long wait
  int64_t b=INT64_MAX,step=atof(d)*1e6;for(auto&x:C)b=min(b,x.due);int shown=0;
  struct R{double n,slow,w,tx,wk,fl,nf,res,sy;};vector<R> r((t1-b)/step+1);
  for(auto&x:C){auto&y=r[(x.due-b)/step];y.n++;y.slow+=x.ret-x.due>3e6;y.w=max(y.w,(x.ret-x.due)/1e3);y.tx=max(y.tx,(x.arrive-x.start)/1e3);}
  for(auto&x:F)if(x.t[0]>b&&x.t[0]<t1){auto&y=r[(x.t[0]-b)/step];y.nf++;y.res+=x.resident;y.fl=max(y.fl,(x.t[6]-x.t[0])/1e3);y.sy=max(y.sy,(x.t[5]-x.t[4])/1e3);}
  for(size_t i=0;i<r.size()&&shown<atoi(strchr(d,',')+1);i++)if(r[i].slow>10){auto&y=r[i];int e=0;for(auto k=cell(b+i*step);k<=cell(b+(i+1)*step);k++)e|=ev[k];shown++;printf("@%.0f n%.0f/%.0f w%.0f tx%.0f f%.0f/%.0f %.0f %.0f e%d\n",i*step/1e6,y.slow,y.n,y.w,y.tx,y.res,y.nf,y.fl,y.sy,e);}}
 double split=getenv("SPLIT")?atof(getenv("SPLIT")):1e6;
 for(int phase=0;phase<2;phase++){
 int64_t lo=t0+(phase?split:skip)*1e9,hi=phase?t1:min<double>(t1,t0+split*1e9);if(lo>=hi)continue;
 auto slice=[&](int64_t t)->int{int i=upper_bound(S.begin(),S.end(),t,[](int64_t t,auto&s){return t<s.b;})-S.begin()-1;return i>=0&&t<S[i].e&&S[i].b>=lo&&S[i].e<=hi?i:-1;};
 for(int v=0;v<V.size();v++){
  vector<double> w;vector<vector<double>> per(S.size());double T=0,U=0,R=0;for(auto&s:S)if(s.v==v&&s.b>=lo&&s.e<=hi)T+=s.e-s.b,U+=s.cpu,R+=s.req;
  vector<double> m[5],g[9];
  for(auto&x:C)if(int i=slice(x.due);i>=0&&S[i].v==v){double d=(x.ret-x.due)/1e3;w.push_back(d);per[i].push_back(d);
   auto fl=lower_bound(F.begin(),F.end(),x.position,[](auto&f,uint64_t p){return f.end<p;});if(fl==F.end()||x.arrive<x.start)continue;
   int64_t p[]={x.due,x.start,x.arrive,max(x.arrive,fl->t[0]),fl->t[6],x.ret};for(int k=0;k<5;k++)m[k].push_back((p[k+1]-p[k])/1e3);}
  vector<double> sp;for(auto&p:per)if(!p.empty())sp.push_back(q(p,.99));
  double n=0,nb=0,res=0;for(auto&x:F)if(int i=slice(x.t[0]);i>=0&&S[i].v==v){n++;nb+=x.bytes;res+=x.resident;for(int k=0;k<7;k++)g[k].push_back((x.t[k+1]-x.t[k])/1e3);}
  double p99=q(w,.99),N=w.size();auto mean=[](auto&x){double s=0;for(double y:x)s+=clamp(y,0.,3000.);return s/max<size_t>(x.size(),1);};
  printf("%d %s %.1fk p%.0f/%.0f/%.0f s%.0f cpu%.0f cy%.0f rq%.2f",phase,V[v].c_str(),N/T*1e6,q(w,.5),p99,q(w,.999),q(sp,.5),U/N,T/n/1e3,R/n);
  if(!getenv("BRIEF")){
  printf(" C");for(auto&x:m)printf(" %.0f",&x==m?q(x,.5):mean(x));printf(" (%.0f %.0f) F",q(m[4],.5),q(g[4],.5));for(int k=0;k<7;k++)printf(" %.0f",mean(g[k]));
  double hit[4]={},all[4]={},tail=0;for(auto&x:C)if(int i=slice(x.due);i>=0&&S[i].v==v){int bits=0;for(auto k=cell(x.due),e=min(cell(x.ret),k+500);k<=e;k++)bits|=ev[k];bool t=x.ret-x.due>p99*1e3;tail+=t;for(int k=0;k<4;k++)if(bits>>k&1)all[k]++,hit[k]+=t;}
  printf(" E");for(int k=0;k<4;k++)printf(" %.0f/%.0f",100*hit[k]/tail,100*all[k]/N);}
  puts("");}}
 return WEXITSTATUS(st);}
