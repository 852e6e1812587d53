use proptest::prelude::*;

use super::*;
use crate::message::Payload;
use crate::time::Instant;
use crate::wire::net_frame::Segment;

const FRAME_SYMBOLS: usize = 56;

fn send_frame(sender: &mut StreamSender, time: u16, source: usize, repair: usize) -> Segment {
    let mut segment = sender.build_segment(SymbolCounts { source, repair }, Instant::from_micros(time.into()));
    sender.fill_repairs(&mut segment, time);
    segment
}

#[test]
fn repairs_different_loss_at_each_receiver_with_one_frame() {
    let (mut sender, bytes) =
        (StreamSender::new(u32::MAX - 30, FRAME_SYMBOLS), Vec::from_iter((0..240).map(|byte| byte as u8)));
    let mut receivers = Vec::from_iter((0..3).map(|station| StreamReceiver::new(sender.add_receiver(station))));
    sender.append_bits(&Payload::from(bytes.clone()));
    let mut segments = Vec::from_iter((0..3).map(|time| send_frame(&mut sender, time, 20, 0)));
    segments.push(send_frame(&mut sender, 3, 0, 30));
    for (lost_index, receiver) in receivers.iter_mut().enumerate() {
        let received = segments.iter().enumerate().filter(|(index, _)| *index != lost_index);
        let decoded = received.flat_map(|(time, segment)| receiver.handle_segment(time as u16, segment).unwrap());
        assert_eq!(Vec::from_iter(decoded), bytes);
    }
}

#[test]
fn one_repair_frame_replaces_lost_frame_of_same_length() {
    let bytes = Vec::from_iter((0..136).map(|byte| byte as u8));
    let is_decoded = |&time: &u16| {
        let mut sender = StreamSender::new(0, FRAME_SYMBOLS);
        let mut receiver = StreamReceiver::new(sender.add_receiver(0));
        sender.append_bits(&Payload::from(bytes.clone()));
        let [_, source, repair] =
            [(17, 0), (17, 0), (0, 17)].map(|(source, repair)| send_frame(&mut sender, time, source, repair));
        receiver.handle_segment(time, &source);
        receiver.handle_segment(time, &repair).unwrap() == bytes
    };
    let decoded_count = (0..1000).filter(is_decoded).count();
    assert!(decoded_count >= 985, "decoded_count={decoded_count}");
}

#[test]
fn peer_parity_covers_symbols_after_loss_of_its_sender() {
    let (mut sender, bytes) = (StreamSender::new(100, FRAME_SYMBOLS), Vec::from_iter((0..240).map(|byte| byte as u8)));
    let [mut peer, mut receiver] = [0, 1].map(|station| StreamReceiver::new(sender.add_receiver(station)));
    sender.append_bits(&Payload::from(bytes.clone()));
    let segments = [0, 1, 2].map(|time| send_frame(&mut sender, time, 20, 0));
    for (end, indexes) in [(&mut peer, [0, 2]), (&mut receiver, [0, 1])] {
        indexes.into_iter().for_each(|index| drop(end.handle_segment(index as u16, &segments[index])));
    }
    let mut parity = PeerParity { window_length: 20, tail_length: peer.count_tail(), repairs: vec![0; 30] };
    peer.fill_repairs(&mut parity, 3);
    assert_eq!(receiver.handle_peer_parity(3, peer.get_acknowledgement(), &parity).unwrap(), bytes[160..]);
}

#[test]
fn rejects_segment_and_acknowledgement_of_another_stream() {
    let (mut sender, mut receiver) = (StreamSender::new(1_000_000, FRAME_SYMBOLS), StreamReceiver::new(5));
    sender.add_receiver(0);
    sender.append_bits(&Payload::from(vec![1; 8]));
    assert_eq!(receiver.handle_segment(0, &send_frame(&mut sender, 0, 2, 0)), None);
    assert_eq!(sender.handle_acknowledgement(0, receiver.get_acknowledgement(), Instant::NEVER), None);
    assert_eq!(sender.count_unacknowledged(), 2);
}

proptest! {
    #[test]
    fn delivers_each_byte_from_start_of_each_receiver(
        start: u32,
        symbols in prop::collection::vec(any::<u32>(), 1..600),
        losses in prop::collection::vec(0..4u8, 60),
        join_round in 0..6u16,
    ) {
        let mut sender = StreamSender::new(start, FRAME_SYMBOLS);
        let mut receivers = vec![(StreamReceiver::new(sender.add_receiver(0)), Vec::new(), Vec::new())];
        let mut chunks = symbols.chunks(50);
        for round in 0..200u16 {
            if round == join_round {
                receivers.push((StreamReceiver::new(sender.add_receiver(1)), Vec::new(), Vec::new()));
            }
            let bytes = Vec::from_iter(chunks.next().unwrap_or_default().iter().flat_map(|symbol| symbol.to_be_bytes()));
            receivers.iter_mut().for_each(|(_, expected, _)| expected.extend(&bytes));
            sender.append_bits(&Payload::from(bytes));
            sender.prefer_repetition();
            let (source, repair) = (sender.count_ready().min(40), sender.count_owed().min(30));
            let segment = send_frame(&mut sender, round, source, repair);
            for (station, (receiver, _, decoded)) in receivers.iter_mut().enumerate() {
                if losses.get(usize::from(round)).is_none_or(|loss| loss >> station & 1 == 0) {
                    decoded.extend::<Vec<u8>>(receiver.handle_segment(round, &segment).unwrap());
                    sender.handle_acknowledgement(station, receiver.get_acknowledgement(), Instant::NEVER).unwrap();
                }
            }
        }
        for (_, expected, decoded) in receivers {
            prop_assert_eq!(decoded, expected);
        }
        prop_assert_eq!(sender.count_unacknowledged(), 0);
    }
}
