# Could a node's repeat of KafkaJS's EndTxn end its next transaction?

**Suspected by** a reader of the journal. KafkaJS's EndTxn is taken on any connection, since it never repeats one. But nodes now repeat it themselves. By the code and the tests named here, that is no bug. No run with the real client was made.

- **The client sends no late copy.** In 2.2.4, `commit` and `abort` leave their state only on a success. After a failure, every later call of that producer throws, so the epoch has no next transaction.
- **A node's attempts come one after another,** and the client is answered only after the last. An earlier one can still be on its way only on a link to another node that has broken.
- **That one cannot take effect after its successor.** At the same owner, a request on a new link does not overtake one on the old (`TestARequestOnANewLinkDoesNotOvertakeOneOnTheOld`), and a delayed one is dropped
  (`TestARequestThatIsDelayedOnItsLinkUndoesNothing`). A former owner can commit nothing (`TestAZombieAnswersNoEnd`).

Another client is taken for KafkaJS only if it sends EndTxn v1, names no software, and has `kafkajs` in its id.
