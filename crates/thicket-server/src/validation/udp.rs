//! Checks the `udp` field of a link or a net.

use crate::config::UdpConfig;
use crate::problems::Problems;

const KEEP_ALIVE_RANGE_S: std::ops::RangeInclusive<f64> = 5.0..=86_400.0;

/// `others` are the adapters of the earlier links and nets.
pub(super) fn check_udp_values<'a>(
    udp: &UdpConfig,
    mut others: impl Iterator<Item = &'a UdpConfig>,
    problems: &mut Problems,
) {
    if let Some(interval_s) = udp.keep_alive_s {
        let rule = format_args!("between {} and {}", KEEP_ALIVE_RANGE_S.start(), KEEP_ALIVE_RANGE_S.end());
        problems.check_value(KEEP_ALIVE_RANGE_S.contains(&interval_s), "udp.keep_alive_s", interval_s, rule);
    }
    let Some(remote) = &udp.remote else {
        return problems.check_value(udp.bind.port() != 0, "udp.bind", udp.bind, "a specific port without udp.remote");
    };
    let mut check_remote =
        |is_valid, rule| problems.check_value(is_valid, "udp.remote", format_args!("{remote}"), rule);
    let ip_address = remote.get_ip_address();
    check_remote(
        remote.get_port() != 0 && ip_address.is_none_or(|address| !address.ip().is_unspecified()),
        "a specific address and port",
    );
    check_remote(
        ip_address.is_none_or(|address| address.is_ipv4() == udp.bind.is_ipv4()),
        "of the same IP version as udp.bind",
    );
    check_remote(
        others.all(|other| (other.bind, &other.remote) != (udp.bind, &udp.remote)),
        "unique among the links with the same udp.bind",
    );
}
