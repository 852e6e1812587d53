//! The order of the slots in a cycle.
//!
//! Carrier sense protects a turn that overruns its slot only if the next station hears it, so the coordinator looks for an order in
//! which each station hears the previous one.
//! A plan names the order by the seed of a permutation, which is shorter than a list.

use super::stream::mix_bits;

/// At least this many orders take turns on a net with chains of hidden stations.
const MIN_RELAYED_ORDERS: usize = 8;

/// Returns the stations other than `coordinator` in the order of their slots, with those in the bit set `hidden_stations` last.
pub fn list_slot_owners(station_count: usize, coordinator: usize, seed: u8, hidden_stations: u32) -> Vec<usize> {
    let mut stations = Vec::from_iter((0..station_count).filter(|&station| station != coordinator));
    stations.sort_by_key(|&station| (hidden_stations >> station & 1, mix_bits(u64::from(seed) << 8 | station as u64)));
    stations
}

/// Returns the seed of the order in which most stations hear the two before them. `heard_stations` has the bit set that each
/// station hears. The `current` seed wins a tie.
pub fn choose_order(heard_stations: &[u32], coordinator: usize, current: u8, hidden_stations: u32) -> u8 {
    let compute_score = |&seed: &u8| {
        let order = list_slot_owners(heard_stations.len(), coordinator, seed, hidden_stations);
        let count_audible = |distance: usize| {
            order.windows(distance + 1).filter(|run| heard_stations[run[distance]] >> run[0] & 1 == 1).count()
        };
        (4 * count_audible(1) + count_audible(2), seed == current)
    };
    (0..=u8::MAX).max_by_key(compute_score).unwrap_or(current)
}

/// Returns the seed for cycle number `cycle_index`, if some of `hidden_stations` may take their plans from others of them.
///
/// Such a station has a turn only if its slot follows that of its relay. Those that a station in the coordinator's range hears,
/// according to `heard_stations`, therefore go first. Nothing is known of the rest, so the best orders take turns.
pub fn choose_relayed_order(heard_stations: &[u32], coordinator: usize, cycle_index: u32, hidden_stations: u32) -> u8 {
    let direct = heard_stations.iter().enumerate().filter(|(station, _)| hidden_stations >> station & 1 == 0);
    let near_stations = direct.fold(0, |stations, (_, heard)| stations | heard);
    let count_inversions = |&seed: &u8| {
        let order = list_slot_owners(heard_stations.len(), coordinator, seed, hidden_stations);
        let (mut far_count, mut inversion_count) = (0, 0);
        for station in order.into_iter().filter(|station| hidden_stations >> station & 1 == 1) {
            if near_stations >> station & 1 == 1 { inversion_count += far_count } else { far_count += 1 }
        }
        inversion_count
    };
    let mut seeds = Vec::from_iter((0..=u8::MAX).map(|seed| (count_inversions(&seed), seed)));
    seeds.sort_unstable();
    let count = seeds.partition_point(|&(inversion_count, _)| inversion_count <= seeds[MIN_RELAYED_ORDERS - 1].0);
    seeds[cycle_index as usize % count].1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn separates_stations_that_are_hidden_from_each_other() {
        let mut heard_stations = [u32::MAX; 8];
        assert_eq!(choose_order(&heard_stations, 0, 17, 0), 17);
        let hidden_pairs = [(1, 2), (2, 3), (4, 5), (6, 7)];
        for (a, b) in hidden_pairs {
            heard_stations[a] &= !(1 << b);
            heard_stations[b] &= !(1 << a);
        }
        let order = list_slot_owners(8, 0, choose_order(&heard_stations, 0, 0, 0), 0);
        assert_eq!(order.len(), 7);
        assert!(order.windows(2).all(|pair| heard_stations[pair[1]] >> pair[0] & 1 == 1), "order is {order:?}");
    }
}
