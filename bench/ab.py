# Runs a fleet for each set of trial switches, at once and on cores of their own.
import os,subprocess,json,re
def run(seed,each,args,vs):
    n=32//len(vs);ps=[]
    for k,v in enumerate(vs):
        pre='echo 400000 > /proc/self/timerslack_ns;' if 'K' in v else ''
        ps.append(subprocess.Popen(f'{pre} X={v} timeout 170 taskset -c {k*n}-{k*n+n-1} bin/bodylab fleet --seed {seed} --bodies {n*each} --full {n*each} --hit {n*each//6} --processes {4*n} --tick 100ms --threads 4 {args} >{k}.out 2>&1',shell=True))
    for k,v in enumerate(vs):
        ps[k].wait();o=re.sub(' +',' ',open(f'{k}.out').read())
        try:
            j=json.loads(re.search(r'(?m)^\{.*',o)[0])
            l=re.findall(r'(?m)^ (?:untouched[^\n]*?|with a majority up) p50 (\S+)(?: ms)?, p99 (\S+?)(?: ms)?,.* (\S+)% unserved',o)
            r=re.findall(r'(?m)^\w+: recovery p50 (\S+), p90 \S+ p99 (\S+), max (\S+)',o)
            print(v,*['%.2f'%p['host_cores'] for p in j['phases'] if p['name'] in('calm','storm','churn')],*['/'.join(x) for x in l[:4]+r],'v',j['violations'],'u',j['untouched_plans'],flush=True)
        except Exception:print(v,o[-90:])
calm='--warm-up 15s --calm 20s --scenario calm'
run(1,24,calm,'x C CI CIA CIN CIK CIO x'.split())
run(2,26,calm,'CIK CIO x CI C CIN CI CIA'.split())
run(3,22,'--warm-up 8s --calm 6s --scenario storm,churn --duration 30s','x CI CIA CINK'.split())
