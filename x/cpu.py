import sys,glob,time,re,collections
def s():
    c=collections.Counter()
    for p in sys.argv[2:]:
        for t in glob.glob(f'/proc/{p}/task/*/stat'):
            try: x=open(t).read()
            except: continue
            f=x[x.rindex(')')+2:].split(); c[re.sub(r'[0-9#]','',x[x.index('(')+1:x.rindex(')')])]+=int(f[11])+int(f[12])
    return c
a=s(); time.sleep(int(sys.argv[1])); d=s()-a; print('CPU',sum(d.values()),d.most_common(12))
