import sys,mmap,struct,bisect,array,os
K="ordered done fbegin fwritten fdurable sendbegin sent recv appended acksent ackrecv released".split()
cap=1<<21; sz=128+16*cap
f=open(sys.argv[1],"rb")
def raw(h,k):
    f.seek((h*len(K)+K.index(k))*sz); n=min(cap,struct.unpack("Q",f.read(128)[:8])[0]); a=array.array("Q"); a.frombytes(f.read(16*n)); return a[0::2],a[1::2]
C={}
def at(h,k,n):
    if (h,k) not in C:
        T,N=[],[]
        for t,x in zip(*raw(h,k)):
            if not N or x>N[-1]: T.append(t);N.append(x)
        C[h,k]=T,N
    T,N=C[h,k]; i=bisect.bisect_left(N,n); return T[i] if i<len(T) else 1<<62
t,n=raw(0,"done"); done=dict(zip(n,t)); T,N=raw(0,"ordered")
V=[int(x) for x in os.environ.get("VARIANTS","0").split(",")]
rows={v:[] for v in V}; cnt={v:0 for v in V}; sl={v:set() for v in V}
for t,n in list(zip(T,N))[::3]:
    if n not in done or t<T[0]+2e9 or t%250000000<25e6: continue
    h=min((1,2),key=lambda h:at(h,"ackrecv",n))
    fb,fd=at(0,"fbegin",n),at(0,"fdurable",n)
    p=[t]+[at(h,k,n) for k in "sent recv appended fbegin fwritten fdurable acksent ackrecv".split()]
    c=min(done[n],max(at(0,"released",n),fd)); p+=[c,done[n]]
    if max(p)>1<<61: continue
    v=V[t//250000000%len(V)]; sl[v].add(t//250000000)
    rows[v].append([done[n]-t]+[b-a for a,b in zip(p,p[1:])]+[fb-t,fd-fb])
print("var     total send  net  app wait  wri sync  ack  net conf wake |pwait pflush")
for v,r in rows.items():
    r.sort()
    for name,a,b in (("mean",0,.99),("p99",.985,.995))[:int(os.environ.get("ROWS",2))]:
        s=r[int(a*len(r)):int(b*len(r))]
        if s: print("%3d %4s "%(v,name)+" ".join("%4d"%(sum(c)/len(s)/1000) for c in zip(*s)), "%dk/s"%(3*len(r)/len(sl[v])/225) if a==0 else "")
d=(T[-1]-T[0])/1e9
print("per s:"," ".join("%s%d=%d"%(k,h,len(raw(h,k)[0])/d) for h,k in ((0,"fdurable"),(1,"fdurable"),(1,"sent"),(1,"acksent"))))
