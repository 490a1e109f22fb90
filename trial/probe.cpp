// Ways to make two copies durable, taking turns.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sched.h>
#include <unistd.h>
#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <functional>
#include <string>
#include <thread>
#include <vector>
double now(){timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
alignas(4096) char bytes[1<<20];
constexpr long SEG=4<<20;
int mk(const char*d,bool direct){int f=open(d,O_TMPFILE|O_RDWR,0600);for(long o=0;o<2*SEG;o+=4096)pwrite(f,bytes,4096,o);fsync(f);
 if(direct){posix_fadvise(f,0,0,POSIX_FADV_DONTNEED);fcntl(f,F_SETFL,O_DIRECT);}return f;}
bool wb(int f,long o,long n){uint64_t r[2]={(uint64_t)o,(uint64_t)n},p[5]={};syscall(451,f,r,p,0);return p[2];}
aio_context_t ctx; struct Ring{unsigned id,nr;std::atomic<unsigned> head,tail;};
void aio(int f,long o,long n,int copies,int flags=0,int first=0){iocb c[2]={},*p[2]={c,c+1};for(int i=0;i<copies;i++){c[i].aio_fildes=f;c[i].aio_lio_opcode=IOCB_CMD_PWRITE;c[i].aio_buf=(uintptr_t)bytes;c[i].aio_nbytes=n;c[i].aio_offset=o+(i+first)*SEG;c[i].aio_rw_flags=flags;}
 if(syscall(SYS_io_submit,ctx,copies,p)!=copies)perror("submit"),exit(1);}
void reap(unsigned k){Ring*r=(Ring*)ctx;while((r->tail+r->nr-r->head)%r->nr<k)__builtin_ia32_pause();r->head=r->tail.load();}
void pin(int c){cpu_set_t s;CPU_ZERO(&s);CPU_SET(c,&s);sched_setaffinity(0,sizeof s,&s);}
int main(int,char**v){memset(bytes,7,sizeof bytes);syscall(SYS_io_setup,8,&ctx);
 int core=atoi(v[2]);long n=atol(v[3]);double secs=atof(v[4]);
 int b=mk(v[1],0),d=mk(v[1],1),m=mk(v[1],0);posix_fadvise(m,SEG,SEG,POSIX_FADV_DONTNEED);
 int md=open(("/proc/self/fd/"+std::to_string(m)).c_str(),O_RDWR|O_DIRECT);
 std::atomic<bool> stop{};std::thread comp;if(core>=0){pin(core);comp=std::thread([&]{setpriority(PRIO_PROCESS,gettid(),5);while(!stop)sched_yield();});}
 double t1,t2;using W=std::function<void(long)>;
 auto sfr=[&](int f,long o,long k){sync_file_range(f,o,k,SYNC_FILE_RANGE_WRITE);};
 std::vector<std::pair<const char*,W>> ways={
 {"buf1 poll",[&](long o){pwrite(b,bytes,n,o);sfr(b,o,n);t1=now();while(wb(b,o,n));t2=now();fdatasync(b);}},
 {"buf2 plain",[&](long o){pwrite(b,bytes,n,o);pwrite(b,bytes,n,o+SEG);t1=t2=now();fdatasync(b);}},
 {"buf2 poll",[&](long o){pwrite(b,bytes,n,o);pwrite(b,bytes,n,o+SEG);sfr(b,o,n+SEG);t1=now();while(wb(b,o+SEG,n));t2=now();fdatasync(b);}},
 {"buf2 each",[&](long o){pwrite(b,bytes,n,o);sfr(b,o,n);pwrite(b,bytes,n,o+SEG);sfr(b,o+SEG,n);t1=now();while(wb(b,o+SEG,n));t2=now();fdatasync(b);}},
 {"aio1",[&](long o){aio(d,o,n,1);t1=now();reap(1);t2=now();fdatasync(d);}},
 {"aio2",[&](long o){aio(d,o,n,2);t1=now();reap(2);t2=now();fdatasync(d);}},
 {"aio2 ahead",[&](long o){static bool on;if(!on)aio(d,o,n,2),on=1;t1=now();reap(2);t2=now();aio(d,o,n,2);fdatasync(d);reap(2);on=0;}},
 {"mixed",[&](long o){aio(md,o,n,1,0,1);pwrite(m,bytes,n,o);sfr(m,o,n);t1=now();reap(1);while(wb(m,o,n));t2=now();fdatasync(m);}},
 {"direct2",[&](long o){pwrite(d,bytes,n,o);pwrite(d,bytes,n,o+SEG);t1=t2=now();fdatasync(d);}},
 {"sync only",[&](long){t1=t2=now();fdatasync(d);}},
 };
 std::vector<std::array<std::vector<double>,4>> T(ways.size());long o=0;
 for(double end=now()+secs*1e6;now()<end;)for(size_t w=0;w<ways.size();w++)for(double e=now()+20e3,t0;(t0=now())<e;){ways[w].second(o);double t3=now();o=(o+n)%(SEG-n)/4096*4096;
  T[w][0].push_back(t1-t0);T[w][1].push_back(t2-t1);T[w][2].push_back(t3-t2);T[w][3].push_back(t3-t0);}
 auto q=[](auto&x,double p){std::sort(x.begin(),x.end());return x[p*(x.size()-1)];};
 printf("core %d size %ld: submit poll sync total p99\n",core,n);
 for(size_t w=0;w<ways.size();w++)printf("%-10s %.0f %.0f %.0f = %.0f %.0f\n",ways[w].first,q(T[w][0],.5),q(T[w][1],.5),q(T[w][2],.5),q(T[w][3],.5),q(T[w][3],.99));
 stop=1;if(core>=0)comp.join();}
