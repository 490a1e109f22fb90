# Asyncio committed cancelled or refused updates

A model found this as a tester of 0.6.0.

The task heard of its cancellation a turn late, and failures after ordering kept their own kind. The body now asks the awaited future, the thread starts at the open, and such failures are `OutcomeUnknownError`. A second model found that `wait_for` still delays a cancellation. Test: `python.aio`.

The tests were seen to fail without the fix.
