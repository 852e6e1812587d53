//! Plans, from the map of all links, where the roots should be and which tree each origin should use.
//!
//! A message travels from its origin toward the root before it can turn to most of its receivers, so it is fastest on a
//! tree whose root is near its origin. No server can arrange that alone, so provisioning computes a [`Layout`]. It fixes no
//! path: parents are chosen locally, and an absent root is replaced by election.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::election::{get_root_bps, hash_server};
use super::tuning::*;
use crate::config::LinkConfig;
use crate::federation::{Federation, Layout};
use crate::message::ServerId;

/// `links_by_server` has the links of each server, by its index. Returns `None` if there are too few servers for a gain.
pub fn plan_layout(federation: &Federation, links_by_server: &[Vec<LinkConfig>]) -> Option<Layout> {
    if links_by_server.len() < MIN_LAYOUT_SERVERS_PER_TREE * federation.tree_count {
        return None;
    }
    let traffic = estimate_traffic_shares(federation, links_by_server.len());
    let candidates = list_root_candidates(links_by_server, &traffic, federation.tree_count);
    let roots = choose_roots(&candidates, &traffic, federation.tree_count);
    let is_dedicated = |link: &&LinkConfig| link.modem.is_none() && link.turnaround.is_none();
    let multihomed = links_by_server.iter().filter(|links| links.iter().filter(is_dedicated).count() > 1);
    let is_mostly_dedicated = 2 * multihomed.count() > links_by_server.len();
    let max_ratio = if is_mostly_dedicated { MAX_DEDICATED_TREE_TRAFFIC_RATIO } else { MAX_TREE_TRAFFIC_RATIO };
    let origin_trees = assign_origins(&roots, &traffic, max_ratio).into_iter().map(|tree| tree as u8).collect();
    (!roots.is_empty()).then(|| Layout { roots: roots.iter().map(|root| root.server as u16).collect(), origin_trees })
}

/// A possible root.
struct Candidate {
    server: usize,
    /// By origin: the delay to this root, plus a part of the delay from here to a typical receiver.
    costs_s: Vec<f64>,
}

/// Returns each server's expected share of all messages, from the sizes of its rooms.
fn estimate_traffic_shares(federation: &Federation, server_count: usize) -> Vec<f64> {
    let mut weights = vec![1.0; server_count];
    for members in federation.get_rooms() {
        let weight = (members.len() as f64).powf(PRIOR_SIZE_EXPONENT - 1.0);
        members
            .iter()
            .filter(|member| usize::from(member.0) < server_count)
            .for_each(|member| weights[usize::from(member.0)] += weight);
    }
    let total: f64 = weights.iter().sum();
    weights.iter().map(|weight| weight / total).collect()
}

/// Returns the delay from `source` to each server on idle links, at most [`UNREACHABLE_DELAY_S`].
fn compute_delays_s(links_by_server: &[Vec<LinkConfig>], source: usize) -> Vec<f64> {
    let mut delays_s = vec![UNREACHABLE_DELAY_S; links_by_server.len()];
    // Floats that are not negative have the same order as their bits.
    let mut queue = BinaryHeap::from([(Reverse(0.0f64.to_bits()), source)]);
    delays_s[source] = 0.0;
    while let Some((Reverse(bits), server)) = queue.pop() {
        if bits > delays_s[server].to_bits() {
            continue;
        }
        for link in &links_by_server[server] {
            let (ServerId(peer), frame_bits) = (link.peer, 8.0 * link.frame_overhead_bytes as f64 + LAYOUT_FRAME_BITS);
            let delay_s = f64::from_bits(bits) + (link.latency + link.preamble).as_secs_f64() + frame_bits / link.bps;
            if let Some(known_s) = delays_s.get_mut(usize::from(peer)).filter(|known_s| delay_s < **known_s) {
                *known_s = delay_s;
                queue.push((Reverse(delay_s.to_bits()), peer.into()));
            }
        }
    }
    delays_s
}

/// Returns the relays with the highest total link rate.
fn list_root_candidates(links_by_server: &[Vec<LinkConfig>], traffic: &[f64], tree_count: usize) -> Vec<Candidate> {
    let get_rate = |server: &usize| {
        Reverse(links_by_server[*server].iter().map(|link| get_root_bps(link.bps, link.budget)).sum::<f64>() as u64)
    };
    let mut servers: Vec<_> = (0..links_by_server.len()).collect();
    // As a root, a server with one link would only add a hop, and each silence of that link would cause an election.
    servers.retain(|&server| links_by_server[server].len() > 1);
    servers.sort_by_cached_key(get_rate);
    servers.truncate(links_by_server.len().div_ceil(SERVERS_PER_ROOT_CANDIDATE));
    // A well-placed camp shortens its neighbours' paths, but all of its tree's traffic then depends on its thin links.
    let min_bps = servers.get(tree_count - 1).map_or(0.0, |server| MIN_ROOT_RATE_SHARE * get_rate(server).0 as f64);
    servers.retain(|server| get_rate(server).0 as f64 >= min_bps);
    let build_candidate = |server| {
        let delays_s = compute_delays_s(links_by_server, server);
        let mean_s: f64 = delays_s.iter().zip(traffic).map(|(delay_s, share)| delay_s * share).sum();
        Candidate { server, costs_s: delays_s.iter().map(|delay_s| delay_s + RECEIVER_DELAY_SHARE * mean_s).collect() }
    };
    servers.into_iter().map(build_candidate).collect()
}

/// Adds one root at a time, each the one that lowers the origins' cost most. A server is chosen twice only after all others.
fn choose_roots<'a>(candidates: &'a [Candidate], traffic: &[f64], tree_count: usize) -> Vec<&'a Candidate> {
    let (mut roots, mut costs_s) = (Vec::<&Candidate>::new(), vec![f64::INFINITY; traffic.len()]);
    for _ in 0..tree_count {
        let get_key = |candidate: &&Candidate| {
            let costs = candidate.costs_s.iter().zip(&costs_s).zip(traffic);
            let total_s: f64 = costs.map(|((new_s, old_s), share)| new_s.min(*old_s) * share).sum();
            (roots.iter().filter(|root| root.server == candidate.server).count(), total_s.to_bits())
        };
        let Some(root) = candidates.iter().min_by_key(get_key) else { break };
        costs_s.iter_mut().zip(&root.costs_s).for_each(|(cost_s, new_s)| *cost_s = cost_s.min(*new_s));
        roots.push(root);
    }
    roots
}

/// Gives each origin its cheapest tree. Trees above `max_ratio` times the mean traffic get a surcharge until they no longer are.
fn assign_origins(roots: &[&Candidate], traffic: &[f64], max_ratio: f64) -> Vec<usize> {
    let (mut surcharges_s, mut trees) = (vec![0.0; roots.len()], Vec::new());
    for _ in 0..ASSIGNMENT_ROUND_COUNT {
        let find_cheapest_tree = |origin: usize| {
            // Origins behind one gateway have equal differences in cost, so without this they would all change trees at once.
            let get_jitter_s = |tree: usize| {
                ASSIGNMENT_JITTER_S * f64::from(hash_server(ServerId(origin as u16), tree)) / f64::from(u32::MAX)
            };
            (0..roots.len())
                .min_by_key(|&tree| (roots[tree].costs_s[origin] + surcharges_s[tree] + get_jitter_s(tree)).to_bits())
        };
        trees = (0..traffic.len()).filter_map(find_cheapest_tree).collect();
        let mut shares = vec![0.0; roots.len()];
        trees.iter().zip(traffic).for_each(|(&tree, share)| shares[tree] += share);
        for (surcharge_s, share) in surcharges_s.iter_mut().zip(shares) {
            if share * roots.len() as f64 > max_ratio {
                *surcharge_s += SURCHARGE_STEP_S;
            }
        }
    }
    trees
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    const REGION_SIZE: usize = 10;

    /// Each region is a star of slow links, and the regions' first servers form a ring of fast ones.
    fn plan_regions(region_count: usize, tree_count: usize) -> Option<Layout> {
        plan_regions_with_parallel_links(region_count, tree_count, 1)
    }

    fn plan_regions_with_parallel_links(
        region_count: usize,
        tree_count: usize,
        parallel_count: usize,
    ) -> Option<Layout> {
        let server_count = region_count * REGION_SIZE;
        let members = (0..server_count as u16).map(ServerId).collect();
        let federation = Arc::new(Federation::new(vec![members], tree_count, 1).unwrap());
        let template = crate::fuzzing::build_config(0, &federation).links.remove(0);
        let mut links_by_server = vec![Vec::new(); server_count];
        for server in 0..server_count {
            let offset = server % REGION_SIZE;
            let (peer, bps) =
                if offset == 0 { ((server + REGION_SIZE) % server_count, 2000.0) } else { (server - offset, 300.0) };
            for (left, right) in [(server, peer), (peer, server)] {
                let link = LinkConfig { peer: ServerId(right as u16), bps, modem: None, ..template.clone() };
                links_by_server[left].extend(vec![link; parallel_count]);
            }
        }
        plan_layout(&federation, &links_by_server)
    }

    #[test]
    fn each_origin_uses_tree_rooted_at_its_gateway() {
        let layout = plan_regions(4, 4).unwrap();
        for (origin, &tree) in layout.origin_trees.iter().enumerate() {
            assert_eq!(usize::from(layout.roots[usize::from(tree)]), origin - origin % REGION_SIZE, "origin {origin}");
        }
    }

    #[test]
    fn no_tree_gets_much_more_than_its_share_of_origins() {
        let layout = plan_regions(6, 8).unwrap();
        for tree in 0..8 {
            let origin_count = layout.origin_trees.iter().filter(|&&other| other == tree).count();
            assert!(origin_count <= 10, "tree {tree} has {origin_count} of 60 origins");
        }
    }

    #[test]
    fn trees_are_more_even_where_servers_have_several_dedicated_links() {
        let [single, parallel] = [1, 2].map(|parallel_count| {
            let trees = plan_regions_with_parallel_links(10, 6, parallel_count).unwrap().origin_trees;
            (0..6).map(|tree| trees.iter().filter(|&&other| other == tree).count()).min().unwrap()
        });
        assert!(single < 14 && parallel >= 14, "the smallest trees have {single} and {parallel} of 100 origins");
    }

    #[test]
    fn server_with_one_link_is_no_root() {
        let layout = plan_regions(2, 8).unwrap();
        assert!(layout.roots.iter().all(|&root| usize::from(root) % REGION_SIZE == 0), "roots are {:?}", layout.roots);
    }

    #[test]
    fn camp_with_a_fraction_of_the_gateways_rate_is_no_root_candidate() {
        let federation = Arc::new(Federation::new(vec![vec![ServerId(0), ServerId(1)]], 2, 1).unwrap());
        let template = crate::fuzzing::build_config(0, &federation).links.remove(0);
        let build_links = |server: u16| {
            let bps = if server < 2 { 2000.0 } else { 600.0 };
            Vec::from([1, 19].map(|step| LinkConfig { peer: ServerId((server + step) % 20), bps, ..template.clone() }))
        };
        let candidates = list_root_candidates(&Vec::from_iter((0..20).map(build_links)), &[0.05; 20], 2);
        assert_eq!(Vec::from_iter(candidates.iter().map(|candidate| candidate.server)), [0, 1]);
    }

    #[test]
    fn small_federation_has_no_layout() {
        assert_eq!(plan_regions(3, 16), None);
    }
}
