// Following the feed.
'use strict';

const { setImmediate } = require('node:timers/promises');
const { failure, native } = require('./connection');
const { keepingFailure } = require('./walks');

async function* follow(connection, epoch, number, signal) {
  const feed = await connection.inOwnThread(native.openFeed, epoch, number);
  let walks = 0; // only the newest has the feed's place

  function* changesOf(commitNumber) {
    const walk = ++walks;
    for (let isFirst = true; ; isFirst = false) {
      if (commitNumber !== number || walk !== walks)
        throw failure(
          'WHARF_INVALID_ARGUMENT',
          "the feed has moved on; read a commit's changes before the next",
        );
      if (isFirst) native.rewindFeed(connection.handle, feed);
      const change = native.nextChange(connection.handle, feed);
      if (change === undefined) return;
      yield change;
    }
  }

  try {
    for (;;) {
      signal?.throwIfAborted();
      connection.throwIfInterrupted();
      const commit = native.nextCommit(connection.handle, feed);
      if (commit === undefined) {
        await connection.wait(signal, native.expectFeed, epoch, number);
        continue;
      }
      ({ epoch, number } = commit.point);
      const changes = changesOf.bind(undefined, number);
      yield { ...commit, changes: () => keepingFailure(changes()) };
      await setImmediate(); // or a backlog would keep the loop to itself
    }
  } finally {
    if (connection.isOpen) native.closeFeed(connection.handle, feed);
  }
}

module.exports = { follow };
