"""Unmodified Matrix client libraries at two camps."""

import asyncio
import itertools
import json
from dataclasses import asdict

import nio
from support import REPOSITORY, TIMEOUT_S, check_response


async def test_nio_clients_create_a_room_and_chat(camps, open_matrix_client):
    first, second = [await open_matrix_client(camp) for camp in camps[:2]]
    assert "operations" in [room.name for room in first.rooms.values()]
    room_id = check_response(await first.room_create(name="convoy", invite=[second.user_id])).room_id
    assert await first.send_text(room_id, "one", "t1") == await first.send_text(room_id, "one", "t1")

    assert (await second.sync_until(lambda: second.invited_rooms.get(room_id))).name == "convoy"
    check_response(await second.join(room_id))
    assert room_id in check_response(await second.joined_rooms()).rooms
    await second.sync_until(lambda: second.list_bodies(room_id))
    for body in ["two", "ثلاثة"]:
        await second.send_text(room_id, body)
    await first.sync_until(lambda: len(first.list_bodies(room_id)) >= 3)
    assert first.list_bodies(room_id) == ["one", "two", "ثلاثة"]

    history, token = [], first.next_batch
    while token:
        page = check_response(await first.room_messages(room_id, token, limit=2))
        history, token = history + [event.body for event in page.chunk], page.end
    assert history == ["ثلاثة", "two", "one"]

    image = {"msgtype": "m.image", "body": "map.png", "url": "mxc://hq/map"}
    refusal = await first.room_send(room_id, "m.room.message", image)
    assert isinstance(refusal, nio.RoomSendError) and "not supported" in refusal.message

    # A hint may be dropped on the way, so each is repeated until one arrives.
    room, statuses = second.rooms[room_id], itertools.cycle(["unavailable", "online"])
    await second.sync_until(lambda: room.typing_users == [first.user_id], lambda: first.room_typing(room_id))
    await second.sync_until(
        lambda: room.users[first.user_id].presence == "unavailable", lambda: first.set_presence(next(statuses))
    )


async def test_js_sdk_accepts_a_direct_room_and_replies(camps, open_matrix_client):
    client = await open_matrix_client(camps[0])
    script_path = REPOSITORY / "tests/clients/js_sdk_client.js"
    process = await asyncio.create_subprocess_exec("node", script_path, json.dumps(asdict(camps[1])))
    try:
        room_id = check_response(await client.room_create(is_direct=True, invite=[camps[1].matrix_id])).room_id
        await client.send_text(room_id, "ping")
        assert await asyncio.wait_for(process.wait(), TIMEOUT_S) == 0
    finally:
        if process.returncode is None:
            process.kill()
    await client.sync_until(lambda: client.list_bodies(room_id) == ["ping", "pong"])
