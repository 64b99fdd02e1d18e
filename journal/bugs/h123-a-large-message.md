# H123: a large message could not be skipped

**Found by.** A model that tested Kafka sources at e2d2d397.

**How it showed.** A message of 17 MiB stopped its source, and `skip` said that no partition had halted.

**Cause.** The node refused the whole post, and so never learnt of the message.

**Fix.** A message of over 15 MiB is posted without its value, and halts its partition as any bad record does. A large one below that limit is posted alone.

**Test.** `TopicReadingTest.aMessageThatTheNodeWouldRefuseIsPostedWithoutItsValue`, and `TopicSourceTest.aMessageThatIsTooLargeHaltsItsPartitionUntilItIsSkipped`.

**Cost.** None.
