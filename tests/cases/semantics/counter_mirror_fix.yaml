# The count is read back only to update a summary of the same post, under the row lock.
# expect feed.like/race_freedom: proven
services:
  feed:
    tables:
      posts: {key: post_id, columns: {like_count: int}, initial: present}
      rankings: {key: post_id, columns: {score: int}, initial: present}
    operations:
      like:
        request: {fields: {like_id: string, post_id: string}, identity: like_id}
        steps:
          - {update: posts, key: input.post_id, set: {like_count: row.like_count + 1}}
          - transaction:
              - {read: posts, key: input.post_id, for_update: true, as: post}
              - {update: rankings, key: input.post_id, set: {score: post.like_count}}
runtime:
  operations:
    feed.like: {routing: round_robin}
