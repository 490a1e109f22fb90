# as it is; NTA; no preload of pointers; no sigmask; lines; lines+pread; lines+page before sigmask; line before sigmask; hints; hints+NTA; and lines; and no sigmask
build/${2}bin/wharf-bench reads --dir $1 --gb 4 --seconds 17 ${@:3} | awk '/^V/{for(i=2;i<=NF;i++)s[i]+=$i;n=NF}END{printf "%d: ",s[2];for(i=2;i<=n;i++)printf "%.2f ",s[i]/s[2];print ""}'
