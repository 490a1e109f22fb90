// Memory that small keys and values share, since an ArrayBuffer of its own costs each several times as much as its get.
//
// A native call is given `pool.bytes` and `pool.used`. If its answer takes at most `native.pooledBytesMax`, it copies that
// there and returns only the size. No part of the memory is ever given out twice.
'use strict';

const { markAsUntransferable } = require('node:worker_threads');
const { native } = require('./connection');

const { pooledBytesMax } = native;
const poolBytes = 8 * pooledBytesMax;
const alignment = 8; // so that a typed array of any kind can be laid over a value

class Pool {
  bytes;
  used;
  #memory;

  constructor() {
    this.#renew();
  }

  // The Buffer, or undefined, that a call has just answered with.
  value(answer) {
    if (typeof answer !== 'number') return answer;
    const value = this.#take(answer);
    this.#keepRoom();
    return value;
  }

  // The same for [key, value], whose two sizes come in one number.
  row(answer) {
    if (typeof answer !== 'number') return answer;
    const row = [this.#take(answer >> 16), this.#take(answer & 0xffff)];
    this.#keepRoom();
    return row;
  }

  #take(size) {
    const piece = Buffer.from(this.#memory, this.used, size);
    this.used += (size + alignment - 1) & -alignment;
    return piece;
  }

  #keepRoom() {
    if (this.used + pooledBytesMax > poolBytes) this.#renew();
  }

  // To transfer one value's memory to a worker would empty its neighbours.
  #renew() {
    const memory = new ArrayBuffer(poolBytes);
    markAsUntransferable(memory);
    this.bytes = new Uint8Array(memory);
    this.#memory = memory;
    this.used = 0;
  }
}

module.exports = { pool: new Pool() };
