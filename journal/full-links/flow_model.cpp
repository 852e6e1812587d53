#include <bits/stdc++.h>
using namespace std;
#define FOR(i,n) for(int i=0;i<(int)(n);i++)
double E(const char*n,double d){auto v=getenv(n);return v?atof(v):d;}
const int T=16;const double MB=160,REAL=E("REAL",157);
int N,M,R,root[T];vector<int> otree;vector<double> orate;vector<array<double,T>> light,rr,est;
struct D{int a,b;double bps,lat,oh,q=0,share=1,load=0,eload=0,w=0;};vector<D> d;// directed a->b
vector<vector<int>> in,rooms;vector<int> rsize;
struct S{int p=-1,n=1,oc=0;double up=0,lt=0,bps=0,ebps=0,delay=0,price=0,adelay=0,aprice=0,atraf=0,pen=0,hold=0,real=0,urg=1,head=1e9;vector<uint16_t> c;};
vector<S> s[T];
int POL;double GAIN,PEN,UPF,INH,QF,USE,RATIO,HOLD,NM,MS,TAIL,MOVEB,QT,OWN,MAXU,STALL;
inline int par(int t,int v){return s[t][v].p<0?-1:d[s[t][v].p].a;}
void apply(int t,int v,int sg){S&x=s[t][v];static vector<int> L;L.clear();FOR(r,R)if(x.c[r])L.push_back(r);
 for(int u=par(t,v);u>=0;u=par(t,u)){S&y=s[t][u];y.n+=sg*x.n;y.oc+=sg*x.oc;y.up+=sg*x.up;double db=sg*x.lt,de=db;y.lt+=sg*x.lt;
  for(int r:L){int o=y.c[r];y.c[r]+=sg*x.c[r];if(!o||!y.c[r])db+=sg*rr[r][t],de+=sg*est[r][t];}
  y.bps+=db;y.ebps+=de;if(y.p>=0){d[y.p].eload+=de*MB;d[y.p].w+=sg*x.n*y.urg;}}
 d[x.p].eload+=sg*x.ebps*MB;d[x.p].w+=sg*x.n*x.urg;}
bool below(int t,int u,int v){for(;u>=0;u=par(t,u))if(u==v)return 1;return 0;}
double Q(const D&l,double b){double bps=l.bps*l.share;b=max(b,0.);double u=b/(bps*USE),idle=1-min(u,.76),ex=(u-.76)/(idle*3),sl=(ex>0?(1+ex)*(1+ex)*(1+ex):1)/idle,m=b/MB*14*l.oh/bps;return QF*sl*(.43*m/(1+m)*l.oh+min(u,1.5)*MB)/bps;}
double TR(const D&l){return 2*l.lat+1.6*(l.oh+MB)/(l.bps*l.share);}
struct Est{double delay,cost,price,util;};
double marg(int t,int v,int u,bool own){S&x=s[t][v],&y=s[t][u];bool ch=below(t,v,u);double a=0,b=1e-9;
 auto f=[&](int r){b+=est[r][t];if(y.c[r]-(ch?x.c[r]:0)==0)a+=est[r][t];};
 if(own)for(int r:rooms[v])f(r);else FOR(r,R)if(x.c[r])f(r);
 double l=own?light[v][t]:x.lt;return (a+l)/(b+l);}
Est estimate(int t,int v,int e){S&x=s[t][v];D&l=d[e];int u=l.a;S&y=s[t][u];double w=x.n*x.urg,b=x.ebps*MB,cur=x.p==e;
 double ob=l.eload-cur*b,ow=max(0.,l.w-cur*w),q=Q(l,ob+b),tr=TR(l);Est r;r.delay=y.adelay+tr+q;r.util=(ob+b)/(l.bps*l.share*USE);
 double ms=y.p<0?0:round(7*marg(t,v,u,MS==0))/7,mb=ms*b;if(MS==0)mb=max(mb,b-.9*MB*(y.ebps-(cur?x.ebps*ms:0)));
 double st=min(.1*l.bps,30.);r.price=(ow+w)*(Q(l,ob+b+st)-q)/st+max(ms,INH)*y.aprice;
 r.cost=w*r.delay+ow*(q-Q(l,ob))+1.5*x.oc*16*(1-1.*x.n/N)*(y.adelay+tr);
 if(POL==0){r.cost+=UPF*mb*y.aprice;double mq=0;for(int k=e;k>=0;k=s[t][d[k].a].p)mq=max(mq,d[k].q);mq*=.6;if(mq>21)r.cost+=STALL*(w+x.oc*16)*25*pow(2,floor(log2(mq/21)));}
 else{ // exact marginal cost above the parent
  static vector<int> L;L.clear();FOR(k,R)if(x.c[k])L.push_back(k);r.cost=w*(tr+q)+ow*(q-Q(l,ob));double dl=tr;
  for(int z=u;s[t][z].p>=0;z=par(t,z)){S&a=s[t][z];D&k=d[a.p];bool ch=below(t,v,z);double m=x.lt;for(int i:L)if(a.c[i]-(ch?x.c[i]:0)==0)m+=est[i][t];m*=MB;
   double o=k.eload-ch*m,kw=max(0.,k.w-ch*w),q1=Q(k,o+m);r.cost+=w*(TR(k)+q1)+UPF*kw*(q1-Q(k,o));dl+=TR(k)+q1;}
  r.cost+=1.5*x.oc*16*(1-1.*x.n/N)*dl;}
 return r;}
vector<int> order(int t){vector<vector<int>> ch(N);FOR(v,N)if(s[t][v].p>=0)ch[par(t,v)].push_back(v);vector<int> o{root[t]};FOR(i,o.size())for(int c:ch[o[i]])o.push_back(c);return o;}
void recompute(){for(auto&l:d)l.load=l.eload=l.w=0;FOR(t,T)FOR(v,N){S&x=s[t][v];if(x.p<0)continue;d[x.p].load+=max(0.,x.bps-x.up)*REAL;d[x.p^1].load+=x.up*REAL;d[x.p].eload+=x.ebps*MB;d[x.p].w+=x.n*x.urg;}}
void setest(double f){double sw=0;FOR(r,R)sw+=pow(rsize[r],1.5);sw+=12000*7.5;double pr=E("PRIOR",.035)*N/sw;
 FOR(r,R){double tot=0;FOR(t,T)tot+=rr[r][t];FOR(t,T)est[r][t]=f*rr[r][t]+(1-f)*pr*pow(rsize[r],1.5)*(rsize[r]<30&&tot>0?rr[r][t]/tot:1./T);}
 FOR(t,T)FOR(v,N){S&x=s[t][v];x.ebps=x.lt;FOR(r,R)if(x.c[r])x.ebps+=est[r][t];}}
int main(int,char**av){ifstream f(av[1]);f>>N>>M>>R;FOR(t,T)f>>root[t];otree.resize(N);orate.resize(N);light.resize(N);in.resize(N);rooms.resize(N);
 POL=E("POL",0);GAIN=E("GAIN",.575);PEN=E("PEN",1);UPF=E("UPF",.875);INH=E("INH",.1);QF=E("QF",2.6);USE=E("USE",.7);RATIO=E("RATIO",0);HOLD=E("HOLD",35);NM=E("NM",1);MS=E("MS",0);TAIL=E("TAIL",.6);MOVEB=E("MOVEB",600);QT=E("QT",120);MAXU=E("MAXU",1.4);STALL=E("STALL",1);double OG=E("OG",0),SB=E("SB",.04),FB=E("FB",.1),ABS=E("ABS",0);
 FOR(v,N){f>>otree[v]>>orate[v];FOR(t,T)f>>light[v][t];}
 FOR(i,M){int a,b;double bps,lat,o,ls;f>>a>>b>>bps>>lat>>o>>ls;in[b].push_back(d.size());d.push_back({a,b,bps,lat,(o+11)*8});in[a].push_back(d.size());d.push_back({b,a,bps,lat,(o+11)*8});}
 rr.resize(R);est.resize(R);FOR(r,R){int n,v;f>>n;rsize.push_back(n);FOR(i,n)f>>v,rooms[v].push_back(r);FOR(t,T)f>>rr[r][t];}
 mt19937 g(E("SEED",1));bool FRZ=E("FREEZE",0),given=E("GIVEN",0);
 FOR(t,T){s[t].resize(N);vector<int> P(N,-1);
  if(given){int n;f>>root[t]>>n;vector<vector<int>> a(N);FOR(i,n){int l;f>>l;a[d[2*l].a].push_back(2*l);a[d[2*l].b].push_back(2*l+1);}vector<int> o{root[t]};FOR(i,o.size())for(int e:a[o[i]])if(P[d[e].b]<0&&d[e].b!=root[t])P[d[e].b]=e,o.push_back(d[e].b);}
  else{vector<double> ds(N,1e9);priority_queue<pair<double,int>> q;q.push({0,root[t]});ds[root[t]]=0;while(q.size()){auto[x,u]=q.top();q.pop();if(-x>ds[u])continue;for(int e:in[u]){D&l=d[e^1];double y=-x+l.lat*(.6+.8*(g()%100)/100)+(1000+g()%2000)/l.bps;if(y<ds[l.b])ds[l.b]=y,P[l.b]=e^1,q.push({-y,l.b});}}}
  FOR(v,N){S&x=s[t][v];x.c.assign(R,0);x.bps=x.lt=light[v][t];for(int r:rooms[v])x.c[r]=1,x.bps+=rr[r][t];x.oc=otree[v]==t;x.up=x.oc*orate[v];}
  FOR(v,N)if(P[v]>=0)s[t][v].p=P[v],apply(t,v,1);}
 setest(given);vector<int> vs(N);iota(vs.begin(),vs.end(),0);map<int,double> H;vector<map<int,float>> HS(N);vector<map<int,double>> HW(20);int moves=0,END=E("END",1800);vector<double> nexts(N,0);
 auto pct=[](auto&h){double t=0,c=0;for(auto&k:h)t+=k.second;for(auto&k:h)if((c+=k.second)>=.99*t)return k.first;return 0;};
 vector<double> own(N*T);FOR(v,N)FOR(t,T){own[v*T+t]=light[v][t];for(int r:rooms[v])own[v*T+t]+=rr[r][t];}
 for(int now=given?600:200;now<END;now+=10){
  if(!given&&now>600&&now<=900&&now%30==0)setest((now-600.)/(now-600+20)+(now==900)*.0625);
  recompute();
  if(now>=600)for(auto&l:d){double cap=l.bps*(l.oh>200?.9:.86);static normal_distribution<double> nd;l.q=max(0.,l.q+10*((l.load*1.05+nd(g)*sqrt(l.load*REAL*1.6/10))/cap-1));double tg=max(.3,1/(1+max(0.,l.q*1.1-5)/QT));l.share+=FB*(tg-l.share);}
  FOR(t,T){auto o=order(t);for(int i=o.size()-1;i>0;i--){int v=o[i];S&x=s[t][v];Est e=estimate(t,v,x.p);x.delay=e.delay;x.price=e.price;x.urg=pow(clamp(e.delay/20,.6,3.),TAIL);x.pen*=.98;}
   for(int v:o){S&x=s[t][v];if(x.p<0)continue;D&l=d[x.p];double u=min(l.load/(l.bps*.86),.7);x.real=s[t][l.a].real+l.lat+(l.oh+MB)/l.bps*(1+1.2*u/(1-u))+l.q;
    if(g()%1000<1000*min(1.,l.bps*SB*10/(34*6))){if(fabs(log((8+x.delay)/(8+x.adelay)))>.17||fabs(log((.02+x.price)/(.02+x.aprice)))>.7)x.adelay=min(x.delay,622.),x.aprice=x.price;}
    if(now>=600&&now%30==0)for(auto[k,p]:{pair{0.,.6},{4.,.28},{10.,.09},{20.,.03}}){int b=x.real+k;double w=own[v*T+t]*p;H[b]+=w;HS[v][b]+=w;HW[(now-600)/300][b]+=w;}}}
  recompute();shuffle(vs.begin(),vs.end(),g);
  if(!FRZ)for(int v:vs)FOR(rep,NM){double bg=0;int bt=-1,be;FOR(t,T){S&x=s[t][v];if(x.p<0||now<x.hold||POL&&(g()%3)&&x.delay<60)continue;Est c;bool hc=0;
    for(int e:in[v]){if(e==x.p||below(t,d[e].a,v))continue;if(!hc)c=estimate(t,v,x.p),hc=1;double mv=3740/d[e].bps,ga=GAIN;
     double mx=RATIO==2?(c.cost-(.18*c.cost+mv)*(1+x.pen))*(1-ga)/.82:RATIO?(c.cost-mv)*pow(1-ga,1+PEN*x.pen):c.cost-(ga*c.cost+mv)*(1+PEN*x.pen);if(ABS)mx=max(mx,(c.cost-mv)*pow(1-OG,1+PEN*x.pen)-ABS*x.n*x.urg);
     if(x.n*x.urg*s[t][d[e].a].adelay*(POL?.5:1)>mx)continue;Est n=estimate(t,v,e);if(n.util<=max(c.util,MAXU)&&mx-n.cost>bg)bg=mx-n.cost,bt=t,be=e;}}
   if(bt<0)break;S&x=s[bt][v];apply(bt,v,-1);x.p=be;apply(bt,v,1);x.pen++;x.hold=now+HOLD;if(now>=600){moves++;int h=0;for(int k=be;k>=0&&h<3;k=s[bt][d[k].a].p,h++)d[k].q+=MOVEB*sqrt(x.n)/(1+h)/d[k].bps;}}
 }
 recompute();vector<int> w;FOR(v,N)w.push_back(pct(HS[v]));sort(w.rbegin(),w.rend());int o8=0,o9=0;double hf=0;for(auto&l:d)o8+=l.load>.7*l.bps,o9+=l.load>.85*l.bps,hf+=l.oh<200?l.load:0;
 printf("p99 %d worst %d %d %d win",pct(H),w[0],w[10],w[100]);for(auto&h:HW)if(h.size())printf(" %d",pct(h));printf(" moves %d >70%% %d >85%% %d hf %.0f\n",moves,o8,o9,hf/1000);
 if(getenv("SHOW")){vector<int> e(d.size());iota(e.begin(),e.end(),0);sort(e.begin(),e.end(),[](int a,int b){return d[a].load/d[a].bps*sqrt(d[a].w)>d[b].load/d[b].bps*sqrt(d[b].w);});
  for(int a:{472,1218,2657}){for(int k:in[a])printf("%d:%.0f/%.0f ",d[k].a,d[k^1].load,d[k].bps);puts("");}
  for(vector<int> G:{vector<int>{2360,1508,1457,2004,1123,1933,2770,1311,2015,529},{2460,2098,1446,2150,923,314,2404,1569,837}}){set<int> GS(G.begin(),G.end()),U;double cap=0,ld=0,un=0;for(int v:G){for(int r:rooms[v])U.insert(r);FOR(t,T)un+=light[v][t];for(int k:in[v])if(!GS.count(d[k].a))cap+=d[k].bps,ld+=d[k].load;}for(int r:U)FOR(t,T)un+=rr[r][t];printf("cap %.0f load %.0f union %.0f\n",cap,ld,un*REAL);}}
}
