use super::Forest;
use crate::message::LinkId;
impl Forest {
    pub fn dump_stalled(&self, now: crate::time::Instant) {
        let loads = self.compute_loads();
        for i in 0..self.trees.len() {
            let t = &self.trees[i];
            let why = match t.parent {
                None if self.is_root(i) => continue,
                None => if t.root.is_some() { "orphan".to_string() } else { "rootless".into() },
                Some(_) if t.root.is_none() => "parent_rootless".into(),
                Some(_) if !t.root.unwrap().has_majority => "minority".into(),
                Some(p) if !self.has_outage(i, p) => continue,
                Some(p) => {
                    let st = self.get_stall_s(i, p);
                    let c: Vec<_> = self.list_candidates(i).filter(|c| Some(c.root) == t.root).map(|c| c.link).collect();
                    let ok: Vec<_> = c.iter().copied().filter(|&l| self.get_stall_s(i, l) < 0.6 * st).collect();
                    let cur = self.estimate_parent(&loads, i, p);
                    let mv: Vec<_> = self.list_moves(&loads, i, &cur, 0.18).into_iter().filter(|m| ok.contains(&m.1)).collect();
                    let silent = self.neighbors[&p].silent_since.is_some();
                    format!("{}{}", if silent { "S_" } else { "U_" }, if st <= 0.0 { "nostall" } else if c.is_empty() { "nocand" } else if ok.is_empty() { "allstalled" } else if mv.is_empty() { if ok.iter().all(|&l| self.estimate_parent(&loads, i, l).utilization > 1.4) { "full" } else { "costly" } } else if !silent && now < t.hold_until { "hold" } else if !silent && !self.may_move(now, i) { "maynot" } else { "infeasible" })
                }
            };
            eprintln!("W {} {} {i} {why} {}", now.as_micros() / 1000000, self.server.0, t.interest.count_servers());
        }
    }

    pub fn dump_link(&self, link: LinkId) -> String {
        let Some(n) = self.neighbors.get(&link) else { return "none".into() };
        let loads = self.compute_loads();
        let d = loads.links.get(&link).copied().unwrap_or_default();
        let p = &self.links[&link];
        let parents = self.trees.iter().filter(|t| t.parent == Some(link)).count();
        let children = self.trees.iter().filter(|t| t.children.contains_key(&link)).count();
        let mut s = format!("drain={:.0} wait={:.0} share={:.2} out={:.0} in={:.0} par={parents} ch={children} sil={:.0} del={:.2} bl={:.0}", p.drain_s, p.queue_delay_s, n.rate_share, d.outbound.bps, d.inbound.bps, n.remaining_silence_s, self.delayed_share, self.trees.iter().filter(|t| t.parent == Some(link)).map(|t| t.backlog_bits).sum::<f64>());
        if knob!("DUMPNODE", -1.0) == f64::from(self.server.0) {
            for i in 0..self.trees.len() {
                if n.routes[i].summary.is_none() { continue; }
                let e = self.estimate_parent(&loads, i, link);
                s += &format!("\n  T {} {i} {}{} bps={:.0} w={:.1} cost={:.0} delay={:.0} util={:.2} stall={:.0} sd={:.0} pr={:.2} pen={:.1}", self.server.0, if self.trees[i].parent == Some(link) {"P"} else {"-"}, if self.is_feasible(i, link) {"F"} else {"-"}, loads.trees[i].bps, loads.trees[i].weight, e.cost, e.delay_s, e.utilization, self.get_stall_s(i, link), super::metric::DELAY_SCALE.decode(self.get_summary(i, link).delay), super::metric::PRICE_SCALE.decode(self.get_summary(i, link).price), self.trees[i].move_penalty);
            }
        }
        s
    }
}
