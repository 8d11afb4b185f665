# Runs a fleet for each set of trial switches, at once and on cores of their own.
import os,subprocess,json,re
def run(seed,each,args,vs):
    n=32//len(vs);ps=[]
    for k,v in enumerate(v for v in vs if v!='-'):
        pre='echo 400000 > /proc/self/timerslack_ns;' if 'K' in v else ''
        ps.append(subprocess.Popen(f'{pre} X={v} timeout 170 taskset -c {k*n}-{k*n+n-1} bin/bodylab fleet --seed {seed} --bodies {n*each} --full {n*each} --hit {n*each//6} --processes {4*n} --tick 100ms --threads 4 {args} >{k}.out 2>&1',shell=True))
    for k,v in enumerate(v for v in vs if v!='-'):
        ps[k].wait();o=re.sub(' +',' ',open(f'{k}.out').read())
        try:
            j=json.loads(re.search(r'(?m)^\{.*',o)[0])
            l=re.findall(r'(?m)^ (?:untouched[^\n]*?|with a majority up) p50 (\S+)(?: ms)?, p99 (\S+?)(?: ms)?,.* (\S+)% unserved',o)
            r=re.findall(r'(?m)^\w+: recovery p50 (\S+), p90 \S+ p99 (\S+), max (\S+)',o)
            print(v,*['%.2f'%p['host_cores'] for p in j['phases'] if p['name'] in('calm','storm','churn')],*['/'.join(x) for x in l[:4]+r],'v',j['violations'],'u',j['untouched_plans'],flush=True)
        except Exception:print(v,o[-90:])
import time,glob,signal
def sixty(vs):
    ps=[subprocess.Popen(f'X={v} exec taskset -c {16*k}-{16*k+15} bin/bodylab bench --json --losses 0 --seed 1 --bodies 60 --warmup 12s --duration 4s --binary $PWD/bin/bodyline',shell=True,executable='bash',stdout=subprocess.PIPE,stderr=subprocess.PIPE,text=True) for k,v in enumerate(vs)]
    for p in ps:
        for l in p.stderr:
            if 'steady' in l:break
    hosts=[int(x) for p in ps for f in glob.glob(f'/proc/{p.pid}/task/*/children') for x in open(f).read().split()]
    for _ in range(8):  # a hiccup, so that the hosts begin to hold waves
        for s,d in((signal.SIGSTOP,.13),(signal.SIGCONT,.02)):
            for h in hosts:os.kill(h,s)
            time.sleep(d)
    for v,p in zip(vs,ps):
        try:s=json.loads(p.communicate()[0])['steady'];print('sixty',v,s['p50_ms'],s['p99_ms'],round(s['server_cpu_us'],1),flush=True)
        except Exception as e:print(v,e)
sixty('CS');sixty('Sx')
run(1,24,'--warm-up 20s --calm 25s --scenario calm','x C S x C S - -'.split())
