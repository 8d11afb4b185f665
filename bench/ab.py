# Compares trial switches: ab.py SECONDS LANES ROW VARIANT...
import sys,os,subprocess,json,statistics as st,threading,time,random,itertools
end=time.time()+int(sys.argv[1]);vs=sys.argv[4:];res={v:{} for v in vs}
n,args={'two':(2,'--duration 4s'),'quiet':(4,'--rate 3 --duration 7s'),'sixty':(16,'--duration 5s --bodies 60 --warmup 3s')}[sys.argv[3]]
todo=iter([(r,v) for r in range(99) for v in random.sample(vs,len(vs))])
def lane(k):
    for r,v in todo:
        if time.time()>end:return
        env=dict(os.environ,X=v);d=os.path.abspath('../start/bin' if v=='start' else 'bin')
        if 'G' in v:env['GOGC']='off'
        if 'P' in v:env['GOMAXPROCS']='1'
        pre='echo 300000 > /proc/self/timerslack_ns;' if 'K' in v else ''
        a=k*32//int(sys.argv[2])
        o=subprocess.run(f'{pre} taskset -c {a}-{a+n-1} {d}/bodylab bench --json --losses 0 --seed {r+1} --binary {d}/bodyline {args}',shell=True,env=env,capture_output=True,text=True)
        try:
            s=json.loads(o.stdout)['steady'];res[v][r]=[s['server_cpu_us'],s['client_cpu_us'],s['p50_ms'],s['p99_ms'],max(x['peak_rss_mib'] for x in s['cost']['servers'])]
        except Exception:print(v,o.stderr[-200:])
ts=[threading.Thread(target=lane,args=(k,)) for k in range(int(sys.argv[2]))]
[t.start() for t in ts];[t.join() for t in ts]
for v in vs:print(v,' '.join('%.2f'%st.median(c) for c in zip(*res[v].values())),'| cpu',' '.join('%.0f'%x[0] for _,x in sorted(res[v].items())),'| p99',' '.join('%.1f'%x[3] for _,x in sorted(res[v].items())))
