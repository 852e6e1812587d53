//! The checks that need only the configuration file.

use super::resolve::validate_link;
use super::{LinkConfig, ServerConfig};
use crate::links::kiss::Route;
use crate::problems::Problems;

/// The largest payload of UDP over IPv4.
const MAX_DATAGRAM_BYTES: u32 = 65_507;

impl ServerConfig {
    pub(crate) fn find_problems(&self) -> Problems {
        let mut problems = Problems::default();
        self.client.check_listen_address(self.listen, &mut problems);
        let operator = &self.operator;
        let is_allowed = operator.allow_remote || operator.listen.ip().is_loopback();
        let rule = "a loopback address unless operator.allow_remote is true";
        problems.check_value(is_allowed, "operator.listen", operator.listen, rule);
        let is_distinct = operator.listen != self.listen || self.listen.port() == 0;
        problems.check_value(is_distinct, "operator.listen", operator.listen, "different from listen");
        let days = self.retention.days;
        problems.check_value(days > 0.0, "retention.days", days, "positive");
        if let Some(min_days) = self.retention.min_days {
            let rule = "positive and at most retention.days";
            problems.check_value(min_days > 0.0 && min_days <= days, "retention.min_days", min_days, rule);
        }
        let time_scale = self.testing.time_scale;
        problems.check_value((0.01..=1e6).contains(&time_scale), "testing.time_scale", time_scale, "0.01 to 1000000");

        problems.check_names("modems", self.modems.iter().map(|modem| &modem.name));
        for (index, modem) in self.modems.iter().enumerate() {
            problems.check_value(modem.bps > 0, format_args!("modems[{index}].bps"), modem.bps, "at least 1");
        }
        problems.check_names("links", self.links.iter().map(|link| &link.name));
        for (index, link) in self.links.iter().enumerate() {
            let mut link_problems = self.find_link_problems(link);
            check_adapter(link, &self.links[..index], &mut link_problems);
            problems.add_problems(format_args!("links[{index}] ({})", link.name), link_problems);
        }
        problems
    }

    fn find_link_problems(&self, link: &LinkConfig) -> Problems {
        let mut problems = Problems::default();
        problems.check_value(link.peer != self.name, "peer", &link.peer, "another server");
        let modem = self.modems.iter().find(|modem| Some(&modem.name) == link.modem.as_ref());
        if let Some(name) = &link.modem {
            problems.check_value(modem.is_some(), "modem", name, "the name of an entry of modems");
        }
        for (field, value) in [
            ("mtu_bytes", link.mtu_bytes),
            ("frame_overhead_bytes", link.frame_overhead_bytes),
            ("block_bytes", link.block_bytes),
        ] {
            problems.check_value(
                value <= MAX_DATAGRAM_BYTES,
                field,
                value,
                format_args!("at most {MAX_DATAGRAM_BYTES}"),
            );
        }
        if let Err(error) = validate_link(link, modem.filter(|modem| modem.bps > 0)) {
            problems.add_problem(error.to_string());
        }
        problems
    }
}

/// Checks that `link` has one adapter, and that its datagrams can be told from those of `earlier_links`.
fn check_adapter(link: &LinkConfig, earlier_links: &[LinkConfig], problems: &mut Problems) {
    match (&link.udp, &link.kiss) {
        (Some(udp), None) => {
            let is_specific = udp.remote.port() != 0 && !udp.remote.ip().is_unspecified();
            problems.check_value(is_specific, "udp.remote", udp.remote, "a specific address and port");
            let is_same_family = udp.bind.is_ipv4() == udp.remote.is_ipv4();
            problems.check_value(is_same_family, "udp.remote", udp.remote, "of the same IP version as udp.bind");
            let is_unique = earlier_links.iter().all(|other| other.udp != link.udp);
            problems.check_value(is_unique, "udp.remote", udp.remote, "unique among the links with the same udp.bind");
        }
        (None, Some(kiss)) => {
            let Some(route) = problems.record_error("kiss", Route::new(kiss)) else { return };
            let (overhead_bytes, header_bytes) = (link.frame_overhead_bytes as usize, route.get_header_bytes());
            let rule = format_args!("at least {header_bytes}, the size of the address header");
            problems.check_value(overhead_bytes >= header_bytes, "frame_overhead_bytes", overhead_bytes, rule);
            for other in earlier_links {
                if let Some(Ok(other_route)) = other.kiss.as_ref().map(Route::new) {
                    let context = format_args!("kiss conflicts with link {:?}", other.name);
                    let shares_modem = link.modem.is_some() && link.modem == other.modem;
                    problems.record_error(context, route.check_compatibility(&other_route, shares_modem));
                }
            }
        }
        _ => problems.add_problem("exactly one of udp and kiss must be set".to_owned()),
    }
}
