//! The checks of a link with `sbd` or `direct_ip`.

use crate::config::LinkConfig;
use crate::links::sbd::build_endpoint;
use crate::problems::Problems;

/// Returns `false` if `link` has neither adapter. Otherwise checks that it is the only one, and that `earlier_links` do not use it.
pub(super) fn check_sbd_adapter(link: &LinkConfig, earlier_links: &[LinkConfig], problems: &mut Problems) -> bool {
    let is_valid = link.quiet_hours.is_none() || link.get_mailbox().is_none();
    problems.check_value(is_valid, "quiet_hours", &link.quiet_hours, "absent on a mailbox link");
    let has_other_adapter = link.udp.is_some() || link.kiss.is_some();
    match (&link.sbd, &link.direct_ip) {
        (None, None) => {
            let is_valid = link.mailbox.is_none() || link.udp.is_some();
            problems.check_value(is_valid, "mailbox", link.mailbox, "set only with sbd or direct_ip");
            return false;
        }
        (Some(sbd), None) if !has_other_adapter => {
            problems.record_error("sbd", build_endpoint(sbd));
            let mut others = earlier_links.iter().filter_map(|other| other.sbd.as_ref());
            let is_shared = others.any(|other| (other.tcp, &other.serial) == (sbd.tcp, &sbd.serial));
            problems.check_value(!is_shared, "sbd", sbd, "a modem of its own, since the gateway delivers to one hub");
        }
        (None, Some(config)) if !has_other_adapter => {
            let mut others = earlier_links.iter().filter_map(|other| other.direct_ip.as_ref());
            let is_unique = !others.any(|other| other.imei == config.imei);
            problems.check_value(is_unique, "direct_ip.imei", config.imei.to_string(), "different for each link");
            for (field, port) in
                [("direct_ip.listen", config.listen.port()), ("direct_ip.gateway", config.gateway.get_port())]
            {
                problems.check_value(port != 0, format_args!("the port of {field}"), port, "1 to 65535");
            }
            let rule = "the addresses from which the gateway delivers, which the provider names";
            problems.check_value(!config.sources.is_empty(), "direct_ip.sources", &config.sources, rule);
        }
        _ => problems.add_problem("a link with sbd or direct_ip must have no other adapter".to_owned()),
    }
    true
}
