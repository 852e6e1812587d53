//! The checks that need only the configuration file.

mod core_limits;
mod sbd;
mod udp;

use core_limits::{validate_link, validate_net};
use sbd::check_sbd_adapter;
use udp::check_udp_values;

use crate::config::{LinkConfig, NetConfig, ServerConfig};
use crate::links::dial;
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
        if let Some(unlisted) = &self.unlisted_links {
            problems.check_value(unlisted.bind.port() != 0, "unlisted_links.bind", unlisted.bind, "a specific port");
            let is_listed = unlisted.modem.iter().all(|name| self.modems.iter().any(|modem| modem.name == *name));
            problems.check_value(is_listed, "unlisted_links.modem", &unlisted.modem, "the name of an entry of modems");
        }
        problems.check_names("links", self.links.iter().map(|link| &link.name));
        for (index, link) in self.links.iter().enumerate() {
            let mut link_problems = self.find_link_problems(link);
            if link.dial.is_some() || !check_sbd_adapter(link, &self.links[..index], &mut link_problems) {
                check_adapter(link, &self.links[..index], &mut link_problems);
            }
            if let Some(udp) = link.udp.as_ref().filter(|udp| udp.remote.is_none()) {
                let rule = "different for each link to one peer if one of them has a budget and one lacks udp.remote";
                link_problems.check_value(!self.is_budget_ambiguous(index), "udp.bind", udp.bind, rule);
            }
            problems.add_problems(format_args!("links[{index}] ({})", link.name), link_problems);
        }
        problems.check_names("nets", self.nets.iter().map(|net| &net.name));
        for (index, net) in self.nets.iter().enumerate() {
            let mut net_problems = self.find_net_problems(net);
            self.check_net_adapter(net, &self.nets[..if self.mobile { 0 } else { index }], &mut net_problems);
            let get_radio = |net: &NetConfig| (net.udp.clone(), net.resolve_kiss(), net.resolve_ardop());
            if self.mobile && get_radio(net) != get_radio(&self.nets[0]) {
                net_problems.add_problem(format!(
                    "mobile is true, so the modem and its mode must be those of net {:?}",
                    self.nets[0].name
                ));
            }
            problems.add_problems(format_args!("nets[{index}] ({})", net.name), net_problems);
        }
        problems
    }

    /// Returns whether link `index` shares its peer and its socket with another link, and one of them has a budget. A handshake
    /// names no link, so only its source tells which budget applies.
    pub(crate) fn is_budget_ambiguous(&self, index: usize) -> bool {
        let get_ends = |link: &LinkConfig| Some((link.peer.clone(), link.udp.as_ref()?.bind));
        let has_budget = |link: &LinkConfig| {
            let mut modems = self.modems.iter().filter(|modem| link.modem.as_ref() == Some(&modem.name));
            link.budget.is_some() || modems.any(|modem| modem.budget.is_some())
        };
        let parallel = self.links.iter().filter(|link| get_ends(link) == get_ends(&self.links[index]));
        parallel.clone().count() > 1 && parallel.clone().any(has_budget)
    }

    fn find_net_problems(&self, net: &NetConfig) -> Problems {
        let mut problems = Problems::default();
        let rule = format_args!("a list that includes this server, {:?}", self.name);
        let stations = Vec::from_iter(net.list_stations());
        problems.check_value(stations.contains(&&self.name), "stations", &stations, rule);
        for (index, station) in stations.iter().enumerate() {
            let is_unique = !stations[..index].contains(station);
            problems.check_value(is_unique, format_args!("stations[{index}]"), station, "unique");
        }
        check_frame_sizes(
            [net.mtu_bytes, net.frame_overhead_bytes, net.block_bytes].map(|size| size.unwrap_or(0)),
            &mut problems,
        );
        if let (Some(profile), Some(mtu_bytes)) = (net.profile, net.mtu_bytes)
            && let Ok(defaults) = (NetConfig { mtu_bytes: None, ..net.clone() }).resolve_properties()
            && profile.get_properties().block_bytes > 1
        {
            let rule = format_args!("at most {}, since this modem truncates longer frames", defaults.mtu_bytes);
            problems.check_value(mtu_bytes <= defaults.mtu_bytes, "mtu_bytes", mtu_bytes, rule);
        }
        if let Err(error) = validate_net(net) {
            problems.add_problem(error.to_string());
        }
        problems
    }

    /// Checks that `net` has one adapter, which neither a link nor one of `earlier_nets` uses.
    fn check_net_adapter(&self, net: &NetConfig, earlier_nets: &[NetConfig], problems: &mut Problems) {
        let ardop = net.resolve_ardop();
        problems.check_value(
            net.ardop.is_none() || ardop.is_some(),
            "ardop",
            net.ardop,
            "set only with an ARDOP profile and without udp",
        );
        match (&net.udp, net.resolve_kiss(), ardop) {
            (None, None, Some((address, _))) => {
                let is_shared =
                    earlier_nets.iter().any(|other| other.resolve_ardop().is_some_and(|other| other.0 == address));
                problems.check_value(!is_shared, "ardop.tcp", address, "different for each net unless mobile is true");
                let is_valid = (1..u16::MAX).contains(&address.port());
                problems.check_value(is_valid, "ardop.tcp", address, "a command port from 1 to 65534");
            }
            (None, Some(_), Some(_)) => {
                problems.add_problem("ARDOP has no KISS interface; set ardop.tcp instead of kiss".to_owned())
            }
            (Some(udp), None, None) => {
                let others = self.links.iter().map(|link| &link.udp).chain(earlier_nets.iter().map(|net| &net.udp));
                check_udp_values(udp, others.flatten(), problems);
                problems.check_value(udp.remote.is_some(), "udp.remote", &udp.remote, "set for a net");
            }
            (None, Some(kiss), None) => {
                let Some(route) = problems.record_error("kiss", Route::for_net(&kiss)) else { return };
                let link_routes =
                    self.links.iter().filter_map(|link| Some((&link.name, Route::new(link.kiss.as_ref()?))));
                let net_routes =
                    earlier_nets.iter().filter_map(|net| Some((&net.name, Route::for_net(&net.resolve_kiss()?))));
                for (name, other) in link_routes.chain(net_routes).filter_map(|(name, route)| Some((name, route.ok()?)))
                {
                    problems
                        .record_error(format_args!("kiss conflicts with {name:?}"), route.check_separate_port(&other));
                }
            }
            _ => problems.add_problem("exactly one of udp and kiss must be set".to_owned()),
        }
    }

    fn find_link_problems(&self, link: &LinkConfig) -> Problems {
        let mut problems = Problems::default();
        problems.check_value(link.peer != self.name, "peer", &link.peer, "another server");
        let modem = self.modems.iter().find(|modem| Some(&modem.name) == link.modem.as_ref());
        if let Some(name) = &link.modem {
            problems.check_value(modem.is_some(), "modem", name, "the name of an entry of modems");
        }
        check_frame_sizes([link.get_mtu_bytes(), link.frame_overhead_bytes, link.block_bytes], &mut problems);
        if let Err(error) = validate_link(link, modem.filter(|modem| modem.bps > 0)) {
            problems.add_problem(error.to_string());
        }
        problems
    }
}

fn check_frame_sizes(sizes: [u32; 3], problems: &mut Problems) {
    for (field, value) in ["mtu_bytes", "frame_overhead_bytes", "block_bytes"].into_iter().zip(sizes) {
        problems.check_value(value <= MAX_DATAGRAM_BYTES, field, value, format_args!("at most {MAX_DATAGRAM_BYTES}"));
    }
}

/// Checks that `link` has one adapter, and that its datagrams can be told from those of `earlier_links`.
fn check_adapter(link: &LinkConfig, earlier_links: &[LinkConfig], problems: &mut Problems) {
    match (&link.udp, &link.kiss) {
        (None, None) if link.dial.is_some() && link.get_mailbox().is_none() => {
            check_dial(link, earlier_links, problems)
        }
        _ if link.dial.is_some() => {
            problems.add_problem("exactly one of udp, kiss, dial, sbd and direct_ip must be set".to_owned())
        }
        (Some(udp), None) => check_udp_values(udp, earlier_links.iter().flat_map(|other| &other.udp), problems),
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

fn check_dial(link: &LinkConfig, earlier_links: &[LinkConfig], problems: &mut Problems) {
    link.dial.iter().for_each(|config| drop(problems.record_error("dial", dial::Settings::new(config))));
    problems.check_value(
        link.budget.is_none(),
        "budget",
        link.budget,
        "unset with dial, since the modem repeats bytes uncounted",
    );
    problems.check_value(
        link.modem.is_none(),
        "modem",
        &link.modem,
        "unset with dial, since links on one device take turns anyway",
    );
    for other in earlier_links {
        problems.record_error(
            format_args!("dial conflicts with link {:?}", other.name),
            dial::Settings::check_shared_modem(link, other),
        );
    }
}
