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
#include <tuple>
#include <array>
#include <vector>
using namespace std; using namespace trial;
struct Slice{int64_t b,e;int v;double cpu,req,flt;};
double cpu(){ifstream f("/proc/stat");string s;double x[8];f>>s;for(auto&y:x)f>>y;return (x[0]+x[1]+x[2]+x[5]+x[6])*1e4;}
double req(){ifstream f("/sys/block/vda/stat");double x[5];for(auto&y:x)f>>y;return x[4];}
double flt(){ifstream f("/proc/vmstat");string s;double x;while(f>>s>>x&&s!="pgfault");return x;}
double q(vector<double>&x,double p){if(x.empty())return 0;auto n=x.begin()+long(p*(x.size()-1));nth_element(x.begin(),n,x.end());return *n;}
int main(int,char**a){
 vector<string> V;{stringstream s(a[1]);for(string w;getline(s,w,',');)V.push_back(w);}
 // "FIXED*LETTERS" turns each of the letters on at random in each slice, and gives each one's effect.
 string fixed,fac;if(auto at=V[0].find('*');at!=string::npos){fixed=V[0].substr(0,at);fac=V[0].substr(at+1);V.clear();for(int m=0;m<1<<fac.size();m++){string w=fixed;for(int k=0;k<fac.size();k++)if(m>>k&1)w+=fac[k];V.push_back(w);}}
 auto match=[&](int has,int v){return fac.empty()?has==v:v==0||(has>>(v-1)/2&1)==(v-1)%2;};
 double skip=atof(a[2]);int ms=atoi(a[3]);string name="/dev/shm/flush-trial-"+to_string(getpid());
 int f=open(name.c_str(),O_RDWR|O_CREAT,0600);ftruncate(f,sizeof(Board));fallocate(f,0,0,sizeof(Board)-sizeof(Board::commit)*3/4);
 auto*B=(Board*)mmap(0,sizeof(Board),3,MAP_SHARED|0,f,0);
 auto set=[&](int v){uint64_t bits=0,p[4]={};int k=-1;for(char c:V[v])if(c==':')k++;else if(k>=0)p[k]=p[k]*10+c-'0';else if(c>='A')bits|=1ull<<(c-'A');B->p0=p[0];B->p1=p[1];B->p2=p[2];B->p3=p[3];B->bits=bits;};
 set(0);setenv("WHARF_TRIALS",name.c_str(),1);pid_t c=fork();if(c<0)return 1;if(!c){execvp(a[4],a+4);_exit(9);}
 vector<Slice> S;vector<int> order(V.size());iota(order.begin(),order.end(),0);mt19937 r(1);int st=0;bool done=false;
 while(!done){shuffle(order.begin(),order.end(),r);for(int v:order){set(v);usleep(ms*80);Slice s{now(),0,v,-cpu(),-req(),-flt()};usleep(ms*920);s.e=now();s.cpu+=cpu();s.req+=req();s.flt+=flt();S.push_back(s);if(waitpid(c,&st,WNOHANG)){done=true;break;}}}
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
 double off[9];for(int v=0;v<(fac.empty()?V.size():1+2*fac.size());v++){
  vector<double> w;vector<vector<double>> per(S.size());double T=0,U=0,R=0,PF=0;for(auto&s:S)if(match(s.v,v)&&s.b>=lo&&s.e<=hi)T+=s.e-s.b,U+=s.cpu,R+=s.req,PF+=s.flt;
  vector<double> m[5],g[9];
  for(auto&x:C)if(int i=slice(x.due);i>=0&&match(S[i].v,v)){double d=(x.ret-x.due)/1e3;w.push_back(d);per[i].push_back(d);
   auto fl=lower_bound(F.begin(),F.end(),x.position,[](auto&f,uint64_t p){return f.end<p;});if(fl==F.end()||x.arrive<x.start)continue;
   int64_t p[]={x.due,x.start,x.arrive,max(x.arrive,fl->t[0]),fl->t[6],x.ret};for(int k=0;k<5;k++)m[k].push_back((p[k+1]-p[k])/1e3);}
  vector<double> sp;for(auto&p:per)if(!p.empty())sp.push_back(q(p,.99));
  double n=0,nb=0,res=0;for(auto&x:F)if(int i=slice(x.t[0]);i>=0&&match(S[i].v,v)){n++;nb+=x.bytes;res+=x.resident;for(int k=0;k<7;k++)g[k].push_back((x.t[k+1]-x.t[k])/1e3);}
  double p99=q(w,.99),N=w.size();auto mean=[](auto&x){double s=0;for(double y:x)s+=clamp(y,0.,3000.);return s/max<size_t>(x.size(),1);};
  if(!fac.empty()&&v){double z[]={N/T*1e6,q(w,.5),p99,q(w,.999),q(sp,.5),U/N,T/n/1e3,R/n*100,mean(m[4])};const char*nm[]={"k","p50","p99","p999","s","cpu","cy","rq","wk"};
   if(v%2){copy(z,z+9,off);continue;}printf("%d %c",phase,fac[v/2-1]);for(int k=0;k<9;k++)printf(k==0||k==6?" %s%+.1f":" %s%+.0f",nm[k],z[k]-off[k]);puts("");continue;}
  printf("%d %s %.1fk p%.0f/%.0f/%.0f s%.0f cpu%.0f cy%.0f rq%.2f res%.2f",phase,V[v].c_str(),N/T*1e6,q(w,.5),p99,q(w,.999),q(sp,.5),U/N,T/n/1e3,R/n,res/n);
  if(!getenv("BRIEF")){
  printf(" C");for(auto&x:m)printf(" %.0f",&x==m?q(x,.5):mean(x));printf(" F");for(int k=0;k<7;k++)printf(" %.0f",mean(g[k]));
  double hit[4]={},all[4]={},tail=0;for(auto&x:C)if(int i=slice(x.due);i>=0&&match(S[i].v,v)){int bits=0;for(auto k=cell(x.due),e=min(cell(x.ret),k+500);k<=e;k++)bits|=ev[k];bool t=x.ret-x.due>p99*1e3;tail+=t;for(int k=0;k<4;k++)if(bits>>k&1)all[k]++,hit[k]+=t;}
  if(getenv("EV"))for(int k=0;k<4;k++)printf(" %.0f/%.0f",100*hit[k]/tail,100*all[k]/N);}
  if(getenv("PILE")){vector<double> top;vector<array<int,64>> h((t1-t0)/20000000+1);for(auto&x:C)if(int i=slice(x.ret);i>=0&&match(S[i].v,v))h[(x.ret-t0)/20000000][x.cpu]++;double tot=0;for(auto&y:h){double s=0,s2=0;for(int k:y)s+=k,s2+=k*k;tot+=s;if(s>50)top.push_back(s*s/s2);}printf(" cores%.1f done%.1fk",q(top,.5),tot/T*1e6);}
  puts("");
  if(getenv("BACK")){ // of those whom a flush released and who had more to do
   vector<vector<double>> L(F.size()),Ar(F.size());vector<vector<int>> cp(F.size());
   for(size_t i=0;i+1<C.size();i++)if(int j=slice(C[i].due);j>=0&&match(S[j].v,v)&&C[i].pid==C[i+1].pid&&C[i+1].due<C[i].ret+2000){size_t k=lower_bound(F.begin(),F.end(),C[i].position,[](auto&f,uint64_t p){return f.end<p;})-F.begin();if(k+1<F.size())L[k].push_back(C[i].ret-F[k].t[6]),Ar[k].push_back(C[i+1].arrive-F[k].t[6]),cp[k].push_back(C[i].cpu);}
   vector<double> o[11];for(size_t k=0;k+1<F.size();k++)if(L[k].size()>2){sort(cp[k].begin(),cp[k].end());double z[]={1e3*L[k].size(),1e3*(unique(cp[k].begin(),cp[k].end())-cp[k].begin()),q(L[k],.5),q(L[k],.9),q(L[k],1),q(Ar[k],0),q(Ar[k],.5),q(Ar[k],.75),q(Ar[k],.9),q(Ar[k],1),double(F[k+1].t[0]-F[k].t[6])};for(int j=0;j<11;j++)o[j].push_back(z[j]/1e3);}
   printf("  pack,cores; ret50,90,100; back0,50,75,90,100; next:");for(auto&x:o)printf(" %.0f",q(x,.5));puts("");}
  if(getenv("WHATIF")&&v<atoi(getenv("WHATIF"))){ // replays each process's queue with one stage capped at its p75, or with commits that met an event made ordinary
   struct X{int64_t due;double s[9];int pid,bits;bool in;};vector<X> A;
   for(auto&x:C){if(x.due<lo||x.due>hi)continue;auto fl=lower_bound(F.begin(),F.end(),x.position,[](auto&f,uint64_t p){return f.end<p;});if(fl==F.end()||x.arrive<x.start)continue;
    int i=slice(x.due);X y{x.due,{},x.pid,x.runs>1?16:0,i>=0&&match(S[i].v,v)};for(auto k=cell(x.start),e=min(cell(x.ret),k+500);k<=e;k++)y.bits|=ev[k];
    int64_t p[]={x.due,x.start,x.body,x.arrive,fl->t[0],fl->t[2],fl->t[4],fl->t[5],fl->t[6],x.ret};for(int k=1;k<10;k++)p[k]=clamp(p[k],p[k-1],x.ret);for(int k=0;k<9;k++)y.s[k]=p[k+1]-p[k];A.push_back(y);}
   sort(A.begin(),A.end(),[](auto&x,auto&y){return tie(x.pid,x.due)<tie(y.pid,y.due);});
   double end=0;int pid=0;for(auto&y:A){double r=y.due;for(double s:y.s)r+=s;if(y.pid==pid&&end>y.due)y.s[0]-=end-y.due;end=r;pid=y.pid;}
   double cap[9];printf("  timer/body/order/rest/send/poll/sync/pub/wake p50,p99,p99.9:");for(int k=0;k<9;k++){vector<double>z;for(auto&y:A)if(y.in)z.push_back(y.s[k]);cap[k]=q(z,k==3?.9:.75);printf(" %.0f,%.0f,%.0f",q(z,.5)/1e3,q(z,.99)/1e3,q(z,.999)/1e3);}
   auto replay=[&](int stages,int bits){vector<double>z;double end=0;int pid=0;for(auto&y:A){double t=y.pid==pid?max<double>(end,y.due):y.due;for(int k=0;k<9;k++)t+=(stages>>k&1)||(y.bits&bits)?min(y.s[k],cap[k]):y.s[k];end=t;pid=y.pid;if(y.in)z.push_back(t-y.due);}return q(z,.99)/1e3;};
   printf("\n  p99 %.0f; capped:",replay(0,0));for(int k=0;k<9;k++)printf(" %.0f",replay(1<<k,0));printf(" flush %.0f all %.0f; without zero/write/sync/nores/rerun:",replay(0xf8,0),replay(511,0));for(int k=0;k<5;k++)printf(" %.0f",replay(0,1<<k));puts("");
   vector<Event> W;double cnt[3]={},by[3]={},du[3]={};for(uint64_t i=0;i<B->events;i++){auto&e=B->event[i];if(e.kind==5)W.push_back(e);else if(int j=slice(e.begin);j>=0&&match(S[j].v,v))cnt[e.kind]++,by[e.kind]+=e.bytes,du[e.kind]+=e.end-e.begin;}
   double c[9]={};for(auto&x:C)if(int i=slice(x.due);i>=0&&match(S[i].v,v)){auto fl=lower_bound(F.begin(),F.end(),x.position,[](auto&f,uint64_t p){return f.end<p;});if(fl==F.end()||x.ret-fl->t[6]<150000)continue;
    auto e=lower_bound(W.begin(),W.end(),fl->t[6],[](auto&e,int64_t t){return e.end<t;});double u=min((x.ret-fl->t[6])/1e3,1000.);u*=u;
    bool is[]={1,x.ret-x.leave>100000,x.woke<x.leave-100000,x.cpu==fl->cpu,e!=W.end()&&e->begin<x.leave&&e->cpu==x.cpu,fl->waiters>=10,bool(x.role&1),bool(x.role&2),bool(x.role&4)};for(int k=0;k<9;k++)c[k]+=is[k]*u;}
   printf("  part of slow wakes after/awake/post/sweeper/crowd/usher/late/nospin:");for(int k=1;k<9;k++)printf(" %.0f",100*c[k]/c[0]);printf("; /s,KB,us:");for(int k=0;k<3;k++)printf(" %.0f,%.0f,%.0f",cnt[k]/T*1e9,by[k]/cnt[k]/1e3,du[k]/cnt[k]/1e3);puts("");}
  }}
 return WEXITSTATUS(st);}
