//! The order of the slots in a cycle.
//!
//! Carrier sense protects a turn that overruns its slot only if the next station hears it, so the coordinator looks for an order in
//! which each station hears the previous one.
//! A plan names the order by the seed of a permutation, which is shorter than a list.

use super::stream::mix_bits;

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
